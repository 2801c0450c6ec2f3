# W1353. A webhook is told of a crash, but not how many of its last events that took

**State:** limit

**Found by:** a review of issue 55.

## How it shows

A host crashes just after an event that a webhook has not taken. That webhook shows 0 `given_up`.

## Cause

A host writes a tally only once a webhook has fallen behind ([W955](W955-lost-events-were-not-counted.md)).

## What is fixed

The loss is no longer silent: the webhook shows the date of the crash ([W1510](W1510-crash-left-a-webhooks-figures-unchanged.md)).

## Why the rest stays

Take two runs in which a host loses its power. In one it has just woken a machine for a client of its own, and in the other it has not. A warm wake makes no call to the bucket and sends no row,
so the bucket and the other hosts are the same in both. No count can then be 1 in the first and 0 in the second. An exact count needs a write, or a peer's answer, before each wake is answered.

A count that is only never too low could be reserved ahead, as ranges of ids are. Each crash would then add thousands of events that never were. That was not built.

## What holds

`given_up` is a lower bound, and `gap_unix_ms` shows every crash after which it may be too low:
`a_webhook_shows_a_crash_that_no_tally_tells_of_even_once_its_lease_is_gone`.
