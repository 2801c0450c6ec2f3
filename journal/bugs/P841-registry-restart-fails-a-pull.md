# P841. A pull is not tried again if its registry refuses connections for a moment

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** promised/registry-restart-fails-a-pull

[Its test](../../testing/blackbox/known-bugs/P841-registry-restart-fails-a-pull.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A pull is not tried again if its registry refuses connections for a moment.
`testing/blackbox/known-bugs/run P841` shows it.
