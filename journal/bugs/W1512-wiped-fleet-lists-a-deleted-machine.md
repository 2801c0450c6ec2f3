# W1512. A machine that was deleted just before every host was lost is listed for a while

**State:** open

**Found by:** trying K4 of [the stated limits](../decisions/stated-limits.md).

## How it shows

In the simulator, three hosts are killed just after one has answered a delete. Once they are back, they list that machine. It does not take over 16 hosts, as K4 said.
It takes a shard with eight machines, which most have in a fleet of a few thousand.

## Cause

A fleet that has lost every replica loads its shards' snapshots, and keeps each row whose intent record is still in the index. A delete is answered before that record is removed.
The row is put right when the rescue reads the machine's log. By reading, a snapshot's labels, settings and epochs can be out of date until then too.

## Why it stays

No fix was built. To read every log before listing it is what snapshots are there to avoid: the fleet reads 3,000 a second.

A delete could write an intent record for its tombstone before it is answered, as it does afterwards for a machine that has forks. Each delete would take one more write and one more round trip, and would be in doubt if that failed.
The collectors, those of `4f9b157d` too, remove a machine's two records in either order. One that took the tombstone's first would make the old row look right again. So that fix changes the order of garbage collection, and mends no label.

## Known issue

After every host has been lost, lists may show a machine that was deleted in the fleet's last moment, until the rescue has read its log. A call that names the machine gets 404.
`known_bug_a_machine_that_was_deleted_just_before_a_wipe_is_listed_as_an_orphan` shows it.
