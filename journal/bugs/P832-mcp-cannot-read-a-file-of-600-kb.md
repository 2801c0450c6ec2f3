# P832. MCP's official client cannot read a file of over 512 KiB at `/mcp`

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** promised/mcp-cannot-read-a-file-of-600-kb

[Its test](../../testing/blackbox/known-bugs/P832-mcp-cannot-read-a-file-of-600-kb.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

MCP's official client cannot read a file of over 512 KiB at `/mcp`.
`testing/blackbox/known-bugs/run P832` shows it.
