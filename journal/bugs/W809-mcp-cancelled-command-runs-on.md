# W809. A command that is cancelled at `/mcp` runs on

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/mcp-cancelled-command-runs-on

[Its test](../../testing/blackbox/known-bugs/W809-mcp-cancelled-command-runs-on.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A command that is cancelled at `/mcp` runs on.
`testing/blackbox/known-bugs/run W809` shows it.
