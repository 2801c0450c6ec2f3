# L3284. Many polls make a command forget a reader that is away

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A `reader` was away for 12 s while others polled 80 times. It had lost the start of its output.

## Cause

A command remembers 64 absent clients, and each poll was one. `Clients::depart` dropped the oldest, and kept those that had said that they were leaving.

## Fix

Every poll has one client's number, `POLLER`, and acknowledges nothing, whatever `reader` it gives. The agent keeps no record of that client, and an older one keeps one record.
Of its absent clients, a command first forgets those that it no longer waits for.

## Test

`a_reader_that_is_away_is_not_forgotten_for_those_that_have_left`, `a_poll_is_not_waited_for_and_says_nothing_of_what_has_arrived` and
`polls_take_nothing_from_a_reader_that_is_away_and_a_sleep_nothing_from_a_timeout`.
