# P840. Python's `httpx` in HTTP/2 can fail a request when its host restarts

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** promised/rolling-restart-behind-haproxy-fails-http2

[Its test](../../testing/blackbox/known-bugs/P840-rolling-restart-behind-haproxy-fails-http2.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

Python's `httpx` in HTTP/2 can fail a request when its host restarts.
`testing/blackbox/known-bugs/run P840` shows it.
