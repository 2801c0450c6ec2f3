# W807. A fork by `count` gets 507 just after slots were freed

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** wrong/fork-by-count-says-full-with-free-slots

[Its test](../../testing/blackbox/known-bugs/W807-fork-by-count-says-full-with-free-slots.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A fork by `count` gets 507 just after slots were freed.
`testing/blackbox/known-bugs/run W807` shows it.
