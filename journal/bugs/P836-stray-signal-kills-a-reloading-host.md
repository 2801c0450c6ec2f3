# P836. SIGHUP can kill a host during a restart in place

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** promised/stray-signal-kills-a-reloading-host

[Its test](../../testing/blackbox/known-bugs/P836-stray-signal-kills-a-reloading-host.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

SIGHUP can kill a host during a restart in place.
`testing/blackbox/known-bugs/run P836` shows it.
