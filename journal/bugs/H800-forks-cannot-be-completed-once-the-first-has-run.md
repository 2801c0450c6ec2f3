# H800. A fork by `count` that was cut short cannot be completed once its first forks have run

**State:** open

**Found by:** a separate test of the record of requests.

**Reproduction:** stuck/forks-cannot-be-completed-once-the-first-has-run

[Its test](../../testing/blackbox/known-bugs/H800-forks-cannot-be-completed-once-the-first-has-run.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A fork by `count` that was cut short cannot be completed once its first forks have run.
`testing/blackbox/known-bugs/run H800` shows it.
