# W814. The repeat of a fork by `count` makes a deleted fork again, from a later moment

**State:** open

**Found by:** a separate test of leads.

**Reproduction:** wrong/repeated-fork-revives-a-deleted-fork

[Its test](../../testing/blackbox/known-bugs/W814-repeated-fork-revives-a-deleted-fork.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

The repeat of a fork by `count` makes a deleted fork again, from a later moment.
`testing/blackbox/known-bugs/run W814` shows it.
