# P837. A waiting guest that does not fit in `--paused-mib` is paused and thawed without end

**State:** open

**Found by:** a separate test of the front door.

**Reproduction:** promised/waiting-guest-past-the-bound-pauses-without-end

[Its test](../../testing/blackbox/known-bugs/P837-waiting-guest-past-the-bound-pauses-without-end.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A waiting guest that does not fit in `--paused-mib` is paused and thawed without end.
`testing/blackbox/known-bugs/run P837` shows it.
