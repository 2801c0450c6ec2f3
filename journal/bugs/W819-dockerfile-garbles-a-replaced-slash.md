# W819. A Dockerfile's substitution that replaces a slash gives rubbish

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/dockerfile-garbles-a-replaced-slash

[Its test](../../testing/blackbox/known-bugs/W819-dockerfile-garbles-a-replaced-slash.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A Dockerfile's substitution that replaces a slash gives rubbish.
`testing/blackbox/known-bugs/run W819` shows it.
