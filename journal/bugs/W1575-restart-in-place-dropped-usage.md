# W1575. A restart in place dropped the latest usage

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** wrong/reload-in-an-outage-drops-usage

## How it showed

A host got SIGUSR2 as the bucket went away for 5 s. It restarted cleanly, but billed only 300 of 460 s.

## Cause

It wrote its usage only before it gave its machines up. A failed write was not repeated, and what guests used after it was never written.

## Fix

It writes what is left once its machines are saved, as an exit does. The earlier write stays, so that this one seldom has anything to do.

## Test

`a_restart_in_place_that_begins_in_an_outage_bills_the_time_before_it`

## Cost

If a project's guest was sampled between the two writes, the restart takes two more calls to the bucket.
