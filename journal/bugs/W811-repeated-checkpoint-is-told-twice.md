# W811. A repeated checkpoint gives two events

**State:** open

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/repeated-checkpoint-is-told-twice

[Its test](../../testing/blackbox/known-bugs/W811-repeated-checkpoint-is-told-twice.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A repeated checkpoint gives two events.
`testing/blackbox/known-bugs/run W811` shows it.
