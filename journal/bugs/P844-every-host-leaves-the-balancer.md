# P844. A host that is cut off stays unhealthy for up to 12 s after the others have died

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** promised/every-host-leaves-the-balancer

[Its test](../../testing/blackbox/known-bugs/P844-every-host-leaves-the-balancer.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A host that is cut off stays unhealthy for up to 12 s after the others have died.
`testing/blackbox/known-bugs/run P844` shows it.
