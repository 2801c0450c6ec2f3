# W810. Part of a command can outlive its timeout in MCP

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/mcp-timed-out-command-runs-on

[Its test](../../testing/blackbox/known-bugs/W810-mcp-timed-out-command-runs-on.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

Part of a command can outlive its timeout in MCP.
`testing/blackbox/known-bugs/run W810` shows it.
