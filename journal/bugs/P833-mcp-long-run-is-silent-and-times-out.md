# P833. A long command at `/mcp` is silent, so its client times out

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** promised/mcp-long-run-is-silent-and-times-out

[Its test](../../testing/blackbox/known-bugs/P833-mcp-long-run-is-silent-and-times-out.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A long command at `/mcp` is silent, so its client times out.
`testing/blackbox/known-bugs/run P833` shows it.
