# W813. E2B's fork gets 409 if it is repeated across an upgrade from format 5

**State:** open

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/repeated-fork-fails-after-an-upgrade

[Its test](../../testing/blackbox/known-bugs/W813-repeated-fork-fails-after-an-upgrade.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

E2B's fork gets 409 if it is repeated across an upgrade from format 5.
`testing/blackbox/known-bugs/run W813` shows it.
