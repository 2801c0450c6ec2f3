# P831. A link gets 403 once its page has a service worker

**State:** open

**Found by:** a separate test of the front door.

**Reproduction:** promised/link-is-refused-once-its-page-has-a-service-worker

[Its test](../../testing/blackbox/known-bugs/P831-link-is-refused-once-its-page-has-a-service-worker.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A link gets 403 once its page has a service worker.
`testing/blackbox/known-bugs/run P831` shows it.
