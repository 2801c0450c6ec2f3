# L856. The dashboard deletes a volume that took the name while its question was open

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** lost/dashboard-deletes-a-namesake-volume

[Its test](../../testing/blackbox/known-bugs/L856-dashboard-deletes-a-namesake-volume.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

The dashboard deletes a volume that took the name while its question was open.
`testing/blackbox/known-bugs/run L856` shows it.
