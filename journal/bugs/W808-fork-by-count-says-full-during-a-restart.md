# W808. A fork by `count` gets 507 while a lone host restarts

**State:** open

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/fork-by-count-says-full-during-a-restart

[Its test](../../testing/blackbox/known-bugs/W808-fork-by-count-says-full-during-a-restart.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A fork by `count` gets 507 while a lone host restarts.
`testing/blackbox/known-bugs/run W808` shows it.
