# P1590. In a rolling restart, a restore was blamed on a later call that nobody had made

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/rolling-restart-fails-a-restore

## How it showed

About one restore in 10,000 got 502, "a later call has overtaken this restore", while hosts were restarted in turn. It had no effect, but no client repeats a 502.

## Cause

The fix of [L628](L628-given-up-restore-follows-a-move.md) took the epoch in which a restore began from the replica of the host that was called. That lags on a host which has just started.
If the restore then waited for over a second, the epoch of an earlier call looked like that of a later one.

## Fix

The host that is called reads the machine's log beside its first attempt, unless the machine is its own.
The read counts only if it ends within the restore's first second, since a later one may show a later call.

To go on watching the replica for that second would need no read. But it may lag for longer, and would also pass off a reboot in that second as an earlier one.

## Test

`a_restore_through_a_host_whose_replica_lags_is_overtaken_only_by_a_later_call`.

## Cost

A restore through another host than the owner costs one listing and one read, for which it does not wait. A call that lands before that read counts as earlier than the restore.
If the bucket does not answer it within a second, only the replica is left, and a restore that cannot be shown to be safe still gets the 502.
