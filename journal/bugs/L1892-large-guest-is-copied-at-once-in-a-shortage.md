# L1892. A large guest that gave way in a shortage was copied at once

**State:** fixed

**Found by:** a separate reading of the fix for [L1057](L1057-kernel-kills-a-guest-that-cannot-be-moved.md). It was shown in the simulator, and not with a real guest of that size.

## Cause

The driver does not stage a running guest that has changed over 4 GiB, since a flush is not worth that. A save on a host that is short of memory took the refusal as the end of its
staging, and captured everything. That was lifted only for halted guests. But the first to give way is the largest guest, unless another has been halted by then. So a neighbour's slow growth
could have the host copy over 4 GiB into a reserve of at most 2 GiB, and the kernel would kill the guest that was being saved.

## Fix

Staging that makes room for a capture has no such limit: `Guest::copy_ahead_anyway`.

## Test

`a_large_guest_that_gives_way_for_anothers_growth_is_saved_in_steps_however_much_it_has_changed`.

## Cost

Such a save takes as long as the upload of its steps, during which the guest runs on.
