# W812. The repeat of a fork by `count` can get 429 though its forks exist

**State:** open

**Found by:** a separate test of ownership.

**Reproduction:** wrong/repeated-fork-by-count-gets-429

[Its test](../../testing/blackbox/known-bugs/W812-repeated-fork-by-count-gets-429.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

The repeat of a fork by `count` can get 429 though its forks exist.
`testing/blackbox/known-bugs/run W812` shows it.
