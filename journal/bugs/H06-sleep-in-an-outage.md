# H6. A Linux machine that went idle during an outage was shut until the bucket returned

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A machine with one unsynced write to its volume went idle while the bucket was frozen. Requests that needed
no disk were refused until the bucket was back, against `ride-out`.

## Cause

The sleep closed the request gate, gave up on the sync after 2 s, and stopped QEMU. QEMU flushes its disks
when it stops, so the guest stood still for as long as the volume could not be committed.

## Fix

The sync comes first, with the gate open, and the guest is stopped only once that is done; see
[L8](L08-saves-lack-files.md). A write to the volume between the two could still make the stop wait for the bucket.
So such a write is now committed before the stop, in a wait that can be given up, and that any request interrupts in an idle sleep. The driver
waits once more when the guest has parked. Only a write that is still on its way to the host after that can hold a stop up.

## Tests

`syncing::an_idle_guest_stays_awake_and_answers_at_once_while_its_sync_waits_for_the_bucket`, in the
simulator. Without the fix the machine went to sleep unsynced. The reproduction on real processes holds too.

`a_write_to_the_volume_between_a_sleeps_sync_and_its_stop_holds_no_request_up_in_an_outage` failed without the owner's wait, once the
simulator's stop waited as QEMU's does. The driver's wait has no test of its own.

## Cost

Such a machine stays awake until the bucket is back.

## Attempts to break it

Separately from the fix, the idle sleep was read for a way to close the gate or stop the guest before the sync is done.
There is none. The write between the sync and the stop was fixed later.
