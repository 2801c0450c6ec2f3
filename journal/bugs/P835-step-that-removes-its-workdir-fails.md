# P835. A build's step fails if it removes its own `WORKDIR`

**State:** open

**Found by:** a separate test of images.

**Reproduction:** promised/step-that-removes-its-workdir-fails

[Its test](../../testing/blackbox/known-bugs/P835-step-that-removes-its-workdir-fails.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A build's step fails if it removes its own `WORKDIR`.
`testing/blackbox/known-bugs/run P835` shows it.
