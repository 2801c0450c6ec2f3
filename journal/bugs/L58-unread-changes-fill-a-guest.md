# L58. Watchers that nobody polled killed a guest's programs

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

**Attacked:** yes

## How it showed

A program held 100 MiB of 256, and clients had left 40 watchers behind. A build made 17,000 files, and the program was killed.

## Cause

The number of each watcher's unread changes had a bound, and the bytes of all together had none.

## Fix

All watchers share a 16th of the guest's memory (`crates/guest/agent/src/files/unread.rs`). Past that, the one that was read longest ago loses its changes, and its next poll fails with `data_loss`.
So watchers that were left behind take nothing from one that is in use.

## Test

`all_watchers_together_keep_to_the_limit_and_those_that_are_not_read_give_way`, in `roost-agent`.

## Cost

It needs a new image. Where many watchers have unread changes, one can tell of a gap before it has 16,384. The kernel's own queue of each watcher is not counted.

## What the fix broke

A tester of the fix, on `ead9dcb8`, followed a quiet directory with a stream while two newer watchers, which nobody polled, filled the room. The stream ended with `data_loss` at its first change.
It counted as last read when it began to wait, so no watcher gave way to it.

A stream now counts as read when its wait ends. The test is `a_stream_that_has_waited_takes_room_from_a_newer_watcher_that_nobody_polls`. This correction was attacked separately, and held.
