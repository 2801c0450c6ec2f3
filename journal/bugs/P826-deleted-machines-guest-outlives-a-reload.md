# P826. A guest whose machine moves during a restart in place lives on for a minute

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** promised/deleted-machines-guest-outlives-a-reload

[Its test](../../testing/blackbox/known-bugs/P826-deleted-machines-guest-outlives-a-reload.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A guest whose machine moves during a restart in place lives on for a minute.
`testing/blackbox/known-bugs/run P826` shows it.
