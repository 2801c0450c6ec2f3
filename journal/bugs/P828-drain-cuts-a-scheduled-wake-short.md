# P828. A drain cuts a scheduled wake short

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** promised/drain-cuts-a-scheduled-wake-short

[Its test](../../testing/blackbox/known-bugs/P828-drain-cuts-a-scheduled-wake-short.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A drain cuts a scheduled wake short.
`testing/blackbox/known-bugs/run P828` shows it.
