# P824. A joining host cuts the quiet connections of machines that sleep while they wait

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** promised/balancer-cuts-waiting-connections

[Its test](../../testing/blackbox/known-bugs/P824-balancer-cuts-waiting-connections.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A joining host cuts the quiet connections of machines that sleep while they wait.
`testing/blackbox/known-bugs/run P824` shows it.
