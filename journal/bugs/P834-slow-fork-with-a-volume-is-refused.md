# P834. A fork with a volume is refused if its memory takes 25 s to upload

**State:** open

**Found by:** a separate test of stored data.

**Reproduction:** promised/slow-fork-with-a-volume-is-refused

[Its test](../../testing/blackbox/known-bugs/P834-slow-fork-with-a-volume-is-refused.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A fork with a volume is refused if its memory takes 25 s to upload.
`testing/blackbox/known-bugs/run P834` shows it.
