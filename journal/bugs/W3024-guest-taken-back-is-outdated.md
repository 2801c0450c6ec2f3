# W3024. A guest that was taken back was listed as outdated

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

After its host returned and it was restored, a machine had no `agent` or `kernel` in its status, and was in `roost ls --outdated` until its next wake.

## Cause

The old host and the new owner each put the snapshot together by hand, with defaults for the rest, and both left `software` out.

## Fix

The old host takes it from `StoppedGuest::snapshot`, which names every field. The new owner replaces only the manifests.

## Test

`a_guest_that_is_taken_back_is_known_to_run_what_it_ran`.
