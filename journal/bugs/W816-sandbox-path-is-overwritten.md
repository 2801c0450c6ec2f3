# W816. A login shell overwrites the `PATH` in a sandbox's `envs`

**State:** open

**Found by:** a separate test of public reports.

**Reproduction:** reported/sandbox-path-is-overwritten

[Its test](../../testing/blackbox/known-bugs/W816-sandbox-path-is-overwritten.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A login shell overwrites the `PATH` in a sandbox's `envs`.
`testing/blackbox/known-bugs/run W816` shows it.
