# W57. A restore that met a drain or a rescue blamed a call that was never made

**State:** fixed

**Found by:** a tester of the core, on `7ef4810f`.

**Attacked:** yes

## How it showed

A checkpoint took over a second to read back. If the owner was drained meanwhile, or a request took the machine over from a dead host, the restore got 502 and said
that a later call had overtaken it. If the owner got SIGTERM, it exited under the restore. Nothing was lost, but no client repeats a 502.

## Cause

The fix for [L38](L38-damaged-checkpoint-is-restored.md) took any change of the machine's epoch on that host for a later call, even a release or a takeover. And a leaving host did not count
a restore as unanswered until its check had ended.

## Fix

A restore whose machine is released during the check is sent on to the next owner at once. For an orphan, only an epoch past the takeover's counts. A leaving host
waits for a restore from its arrival (`crates/core/node/src/machine/restorable.rs`).

## Test

`a_restore_is_not_overtaken_by_a_move_or_a_rescue_during_its_check`, in the simulator, failed without the fix.

## Cost

The next owner reads the checkpoint back again, in what is left of the call's time.

## The fix let an overtaken restore follow a move

**Found by:** a tester of this fix.

A client gave a restore up during its check, rebooted the machine, and wrote and flushed a page. A drain then sent the old restore on to the next owner, which carried it out, and the page was gone.

A restore that has been overtaken by the time of the release now gets 502, as it does without a move. `a_restore_that_was_overtaken_does_not_follow_its_machine_in_a_move` failed without that.
By reading, a call that lands in the last 20 ms before the release, or at the next owner before the restore gets there, is still not noticed. Both are within the 10 s in which a call of unknown fate may take effect.
