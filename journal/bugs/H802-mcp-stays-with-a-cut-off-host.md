# H802. `roost mcp` stays with a host that is cut off

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** stuck/mcp-stays-with-a-cut-off-host

[Its test](../../testing/blackbox/known-bugs/H802-mcp-stays-with-a-cut-off-host.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

`roost mcp` stays with a host that is cut off.
`testing/blackbox/known-bugs/run H802` shows it.
