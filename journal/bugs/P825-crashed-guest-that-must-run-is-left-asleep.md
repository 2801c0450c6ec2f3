# P825. A machine that must keep running can be left asleep after a crash

**State:** open

**Found by:** a separate test of stated limits.

**Reproduction:** promised/crashed-guest-that-must-run-is-left-asleep

[Its test](../../testing/blackbox/known-bugs/P825-crashed-guest-that-must-run-is-left-asleep.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A machine that must keep running can be left asleep after a crash.
`testing/blackbox/known-bugs/run P825` shows it.
