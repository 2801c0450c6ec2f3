# P829. A client that follows events keeps a host shut for 10 s in a restart in place

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** promised/event-follower-shuts-a-reloading-host

[Its test](../../testing/blackbox/known-bugs/P829-event-follower-shuts-a-reloading-host.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A client that follows events keeps a host shut for 10 s in a restart in place.
`testing/blackbox/known-bugs/run P829` shows it.
