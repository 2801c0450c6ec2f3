# H801. `roost mcp` never answers a call that has half of a surrogate pair

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** stuck/mcp-never-answers-half-an-emoji

[Its test](../../testing/blackbox/known-bugs/H801-mcp-never-answers-half-an-emoji.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

`roost mcp` never answers a call that has half of a surrogate pair.
`testing/blackbox/known-bugs/run H801` shows it.
