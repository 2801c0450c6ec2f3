# P843. A host that is cut off stays in the balancer while the others have no room for its machines

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** promised/cut-off-host-returns-to-the-balancer

[Its test](../../testing/blackbox/known-bugs/P843-cut-off-host-returns-to-the-balancer.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A host that is cut off stays in the balancer while the others have no room for its machines.
`testing/blackbox/known-bugs/run P843` shows it.
