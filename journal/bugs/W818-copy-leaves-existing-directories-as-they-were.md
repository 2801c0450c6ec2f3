# W818. `COPY` gives neither its owner nor its mode to directories that exist

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/copy-leaves-existing-directories-as-they-were

[Its test](../../testing/blackbox/known-bugs/W818-copy-leaves-existing-directories-as-they-were.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

`COPY` gives neither its owner nor its mode to directories that exist.
`testing/blackbox/known-bugs/run W818` shows it.
