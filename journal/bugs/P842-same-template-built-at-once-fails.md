# P842. Of several builds of one name that run at once, the earlier ones fail

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** promised/same-template-built-at-once-fails

[Its test](../../testing/blackbox/known-bugs/P842-same-template-built-at-once-fails.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

Of several builds of one name that run at once, the earlier ones fail.
`testing/blackbox/known-bugs/run P842` shows it.
