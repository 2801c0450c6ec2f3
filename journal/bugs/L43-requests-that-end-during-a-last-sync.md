# L43. A reboot, a restore or a delete lost the files of requests that were answered during its sync

**State:** fixed

**Found by:** a tester of the core, with no fault.

## How it showed

Five commands were running when a reboot came, whose sync took 5 s. Each wrote a file to both disks in that time, and exited with 0 at its client. Afterwards all ten files were gone.
A restore and a delete lost the volume's five. That broke `linux-reboot`.

## Cause

[L8](L08-saves-lack-files.md)'s fix kept new requests out during that sync, but those inside carried on, and their answers left. A sync does not cover what is written after it has begun.

## Fix

The requests inside get a quarter of a second to finish. All answers are then held back, before the sync begins (`crates/core/node/src/machine/gate.rs`). They leave if the call is refused.
If it goes ahead they get 502, as any request does that such a call cuts off. A second sync, as a sleep makes, would have needed both to fit into one attempt, which a slow guest with a
lasting connection might never manage.

## Test

`a_request_that_ends_during_the_sync_is_answered_only_if_the_guest_carries_on` failed without the fix. With a real guest, none of the five commands now exits with 0, for any of the three calls.

## Cost

Those calls take a quarter of a second longer if a request is in the guest. An answer waits during the sync, and is cut off at its deadline, or after 10 s, even if the call is then refused.
What a guest sends on connections of its own is not held back, since its sync may need them. As before, a background process's write during the sync may be lost.
