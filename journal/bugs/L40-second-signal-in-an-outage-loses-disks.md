# L40. A host that was signalled again during an outage of the bucket exited at once, and lost its guests' disks

**State:** fixed

**Found by:** a tester of the fix for [P30](P30-second-signal-is-dropped.md).

**Attacked:** yes

## How it showed

The bucket was frozen for 30 s. A host with one healthy guest got SIGTERM meanwhile, and another 4.2 s later. It exited with 1 after 4 to 8 s,
though it promises to try for 45 s. A confirmed write to the root disk was lost, with the guest's memory. That broke `F4`.

## Cause

The host gave each machine one command to end its guest and save its disk. With a lapsed lease every command is refused at once, and the host did not
try again. Its commands to suspend had been refused too, so no guest had had a chance to pause. The cause is old, but since P30's fix an early signal reached it.

## Fix

The host tries until everything is saved or the 45 s are over. If it finds its lease lapsed, it waits for it, and then asks the guests to pause again
before it ends any. That takes at most half of the time that is left, so that the rest remains for the disks.

## Tests

In the simulator, `a_second_signal_in_an_outage_costs_no_disk_and_no_healthy_guest_its_memory` and
`a_host_that_is_signalled_again_waits_45_s_for_the_bucket_and_no_longer` failed without the fix.

## Cost

Such a host now takes up to the promised 45 s to exit. If its lease is ended meanwhile and it takes another, it begins to leave afresh, with another 45 s.

## The end of the 45 s

A healthy guest was said to be at risk if the bucket returned near the end. In the simulator the bucket was brought back from 30 to 46 s after the second signal, for one host and for two, with refused and with swallowed calls.
Up to 43 s, the guest kept its memory and the host exited with 0. From 44 s on it could lose its memory and its unflushed writes, and the host then exited with 1.

That last second is what the host needs to renew its lease and to save, so any time limit has one. The limit is what the second signal asks for: without it the host waits for ever.
`back-only-on-crash` counts such a host as crashed, and `unsaved-exit` held. So nothing was changed but the guide, which had told only of hung guests.
`a_healthy_guest_keeps_its_memory_if_the_bucket_returns_42_s_after_a_second_signal` holds the rest.
