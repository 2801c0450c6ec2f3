# W133. A sandbox that had to stay awake was left asleep, if it was resumed just before a crash

**State:** fixed

**Found by:** a reading of the guides for losses that were written as limits, on `90e4309c`.

## How it showed

`Sandbox.connect` returned, and the host crashed within 1 to 4 s. The sandbox had time left, but its next host did not wake it.

## Cause

The mark that has the next owner wake a machine was written in the background, once the guest had been quiet for a second, to keep the bucket out of a warm wake.

## Fix

A call that says that the machine runs is now answered after the mark. That is a wake, and a new timeout for a guest that is running, and `connect` makes both in either order. A new
sandbox has the mark from its birth. If the bucket is away the wake is answered after 2 s without it, as a boot is.

A mere request is still answered first, since `warm-wake` forbids anything else. A machine that must stay awake is asleep only if a client has suspended it, so a crash just after
such a request takes it back to that suspend, which is its last acknowledged save.

## Tests

`what_a_call_has_just_woken_or_given_a_timeout_runs_again_after_a_crash`, in the simulator.

## Cost

A `connect` or a `wake` that resumes such a machine is answered two writes later. Its guest serves requests meanwhile. A create costs one write fewer than before.
