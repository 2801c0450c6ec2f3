# H1375. One object that the store throttles for ever keeps a restarted fleet unhealthy

**State:** open

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

A store answered `SlowDown` to every read of one machine's objects. A lone host that was started on it was not healthy after 60 s.
Its lists got 503, though it gave another machine's status.

## Cause

`Fence::unless_store_fails_it` passes over an object that keeps failing, but takes `SlowDown` for a busy store. That is what H9b left.

## Why it stays

No fix was tried. A store throttles by prefix, so after a wipe many sound logs look the same for up to a minute. Passing over them would make hosts healthy with short lists.
The likeliest fix is to pass over an object only once it has been throttled for minutes while all else was read.

## Known issue

If the store answers `SlowDown` to every read of one machine's log, and every host is restarted, none becomes healthy until that ends. That is against `damage`.
`known_bug_one_entry_that_the_store_throttles_for_ever_keeps_hosts_from_becoming_ready` shows it.
