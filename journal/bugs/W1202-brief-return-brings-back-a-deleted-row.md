# W1202. A moment's contact in a long partition brought a deleted machine's row back

**State:** fixed

**Found by:** `after_any_history_every_replica_shows_what_was_last_written`, once the fix of P1201 had changed its schedule.

## How it showed

Every replica listed a machine that had been deleted. This was seen with gossip alone, and not on whole hosts.

## Cause

A Gone row is kept while a member that may hold an older row is out of touch. A member that was seen alive for a moment, with no time
to exchange rows, then counted as out of touch only from its second death. Five minutes later the Gone row was dropped.

## Fix

A return that lasts under 15 s does not count.

## Test

`a_deletion_is_kept_for_a_host_that_was_back_only_for_a_moment`

## Cost

None.
