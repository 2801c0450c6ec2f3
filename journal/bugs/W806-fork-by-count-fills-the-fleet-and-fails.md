# W806. A fork by `count` that cannot fit makes some forks, and is called retryable

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** wrong/fork-by-count-fills-the-fleet-and-fails

[Its test](../../testing/blackbox/known-bugs/W806-fork-by-count-fills-the-fleet-and-fails.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A fork by `count` that cannot fit makes some forks, and is called retryable.
`testing/blackbox/known-bugs/run W806` shows it.
