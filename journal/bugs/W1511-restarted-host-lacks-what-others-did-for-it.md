# W1511. A restarted host's lists can lack a change that it had passed on to another host

**State:** open

**Found by:** fixing [W1373](W1373-restarted-host-lacks-its-own-writes.md).

## How it shows

In the simulator, a fleet is split in two. A host passes a delete on to the owner, answers it, crashes, and comes back on the other side. It lists the machine.

## Cause

A restarted host checks the index and its predecessor's rows. The row of this machine is another host's, and the peer that was copied has an old one.
By reading, the same holds for a machine that the host took over and changed while nobody heard it, and for all that it did before an orderly exit that nobody heard.

## Why it stays

Nothing says which machines a host has answered for. To read every log would take a quarter of an hour for 2.4 million. Two fixes exist, and neither was tried.
The new process could wait until it has caught up with every living host, so that it would list nothing during a partition. Or a host could note each change in the bucket before it answers, at one more write for each.

## Known issue

If a host restarts during a partition, or just after one, its lists may lag like any other host's for a change or a delete that it answered before. A call that names the machine is right.
`known_bug_a_restarted_host_lists_a_machine_that_another_had_just_deleted_for_it` shows it.
