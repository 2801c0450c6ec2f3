# W822. MCP's `write_file` changes the owner of a file that exists

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/mcp-write-gives-a-file-away

[Its test](../../testing/blackbox/known-bugs/W822-mcp-write-gives-a-file-away.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

MCP's `write_file` changes the owner of a file that exists.
`testing/blackbox/known-bugs/run W822` shows it.
