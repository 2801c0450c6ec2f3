# L58. Watchers that nobody polled killed a guest's programs

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

## How it showed

A program held 100 MiB of 256, and clients had left 40 watchers behind. A build made 17,000 files, and the program was killed.

## Cause

The number of each watcher's unread changes had a bound, and the bytes of all together had none.

## Fix

Changes that do not fit in [the agent's memory](../decisions/agent-memory.md) wait on the root disk (`crates/guest/agent/src/files/unread.rs`).

At first all watchers shared a 16th of the guest's memory, and the one that was read longest ago lost its changes. That took changes from a stream on a quiet directory, and needed a second rule.

## Test

`watchers_with_no_room_keep_their_changes_on_the_disk`, in `roost-agent`.

## Cost

It needs a new image. The kernel's own queue of each watcher is not counted.
