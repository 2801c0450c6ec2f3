# W1512. A machine that was deleted just before every host was lost is listed for a while

**State:** fixed

**Found by:** trying K4 of [the stated limits](../decisions/stated-limits.md).

**Attacked:** yes

By deletes just before a wipe, on real processes.

## How it shows

In the simulator, three hosts are killed just after one has answered a delete. Once they are back, they list that machine. It does not take over 16 hosts, as K4 said.
It takes a shard with eight machines, which most have in a fleet of a few thousand.

## Cause

A fleet that has lost every replica loads its shards' snapshots, and keeps each row whose intent record is still in the index. A delete is answered before that record is removed.
The row is put right when the rescue reads the machine's log. By reading, a snapshot's labels, settings and epochs can be out of date until then too.

## Fix

A delete [marks the machine's intent record](../decisions/marked-intent-records.md) while it writes the tombstone. A listing shows the mark, and the snapshot's row of such a machine is passed over for a lookup.

If the store fails the mark for 2 s after it has taken the tombstone, the delete is answered without it. Lists may then lag as before, which `own-writes` allows after a restart.
So may a snapshot's labels and settings, and a delete by a host of `51536816`.

## Tests

`a_machine_that_was_deleted_just_before_a_wipe_is_not_listed_from_a_snapshot` and `a_machine_whose_delete_failed_after_its_mark_is_listed_and_served_and_can_be_deleted`

## Cost

A delete takes one more write, and no more round trips. `a_host_collects_a_thousand_deletes_a_second_as_they_come` allowed 5.5 calls for each, and now allows 6.5.
