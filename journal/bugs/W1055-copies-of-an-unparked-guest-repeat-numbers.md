# W1055. Copies of a guest that was slow to park drew the same random numbers

**State:** fixed

**Found by:** a separate review of the limits in the documents.

## How it showed

A guest's init was kept from its second processor for 5 s, and a checkpoint was made meanwhile. Three restores and two forks repeated 1,108 of the kernel's draws.

## Cause

A capture gave the guest 2 s to park, and then saved it anyway. So did a host that took over 1 s to stop a parked guest. Each copy then ran its programs before it was reseeded.

## Fix

A capture asks again until the guest is stopped while parked, or the save's time is up. That goes for suspends, idle sleeps, checkpoints, forks and the snapshots of images.

A move and an exit still take the guest as it is, or one guest could hold them up. Such memory is marked unsynced, so it is resumed before any checkpoint or fork.
[W1064](W1064-crash-resumes-unparked-memory-again.md) has the rest.

## Test

`copies_of_a_guest_that_was_slow_to_park_repeat_no_random_bytes` failed without the fix. `a_guest_that_an_exiting_host_took_unparked_is_resumed_before_it_is_copied` has the mark.

## Cost

A guest whose root keeps init from a processor stays awake, and its suspends, checkpoints and forks get 503, as with a sync that never ends.
