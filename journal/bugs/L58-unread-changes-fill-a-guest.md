# L58. Watchers that nobody polled killed a guest's programs

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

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
