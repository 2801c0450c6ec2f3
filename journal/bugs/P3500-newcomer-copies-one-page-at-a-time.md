# P3500. A host that joined a large fleet waited for one page of the replica after another

**State:** fixed

**Found by:** a separate run of 600 hosts with 2.4 million probes, on `51536816`.

## How it showed

When a lost zone returned, its 200 hosts were ready after 15 to 80 s, and half of them after 27 s. The copy itself takes under 10 s of CPU.

## Cause

Such a replica is 1,150 pages, and a newcomer asked for each only when it had the last. The fleet's rate of gossip gives about 24 ms for a page, of which merging is about 5.
The rest was the round trip to a busy peer. That division is worked out from the run's totals, and was not traced there.

## Fix

A newcomer divides the authors into eight lanes, and fetches those side by side from the same peer (`all_rows_from` in `crates/core/gossip/src/driver.rs`). A last pass over all authors ends the copy, as before.
The messages are unchanged, so the peer may be of an older build. With 600 authors of 4,000 rows, 174 round trips are made in a row, where there were 1,152.
[The decision](../decisions/large-failovers.md) has the options.

## Test

`a_newcomer_does_not_wait_for_one_page_of_a_large_replica_after_another` failed without the fix. `a_newcomer_has_the_rows_that_changed_author_while_it_copied` fails without the last pass.

## Cost

The requests of such a copy take 8.4 MB, where they took 3.5, beside 22 MB of pages. The peer does the same work in a shorter time.
