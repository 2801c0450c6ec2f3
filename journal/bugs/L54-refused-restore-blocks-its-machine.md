# L54. A restore that had been refused kept its machine from waking and from flushing

**State:** fixed

**Found by:** a tester of the core, on `6fecece0`.

**Attacked:** yes

## How it showed

A sleep of 100 MiB was being uploaded at 2 MiB/s. A restore got 503 after 9 s, and every request for the machine then got 503 for 41 s more. With 200 MiB, and a write
to the root disk that had woken the machine, a power cut 62 s later lost that write.

## Cause

A restore waits for the machine's earlier commits, which may make or drop its checkpoint. The owner went on waiting after the caller had been refused, and did nothing else meanwhile.

## Fix

The wait ends at the call's deadline (`crates/core/node/src/machine/owner/execute.rs`).

## Test

`a_restore_that_was_refused_behind_an_upload_keeps_nothing_else_waiting`, in the simulator, failed without the fix. Both of the tester's scripts now hold.

## Cost

None. While a restore is waiting, which is for 9 s at most, a wake or a flush of its machine still waits with it.

## Restores that overlapped

**Found by:** a tester of this fix.

With a restore every 5 s, one was always waiting, and the write was still lost, in 8 runs of 8. An owner is meant to take a tick that is due before a message. But a timer for a past instant is not ready when it is first polled,
so a waiting message always won, and no flush was queued.

After a message, a tick that is a second late now goes first (`crates/core/node/src/machine/owner/mod.rs`). `calls_that_never_let_up_do_not_keep_a_machine_from_being_saved` failed without that.
