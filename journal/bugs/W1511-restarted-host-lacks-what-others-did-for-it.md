# W1511. A restarted host's lists can lack a change that it had passed on to another host

**State:** fixed

**Found by:** fixing [W1373](W1373-restarted-host-lacks-its-own-writes.md).

**Attacked:** yes

By deletes through other hosts and a wipe, on real processes.

## How it shows

In the simulator, a fleet is split in two. A host passes a delete on to the owner, answers it, crashes, and comes back on the other side. It lists the machine.

## Cause

A restarted host checks the index and its predecessor's rows. The row of this machine is another host's, and the peer that was copied has an old one.
By reading, the same holds for a machine that the host took over and changed while nobody heard it, and for all that it did before an orderly exit that nobody heard.

## Fix

The check that precedes a restarted host's first list now also looks up each machine whose intent record is gone or [marked as deleted](../decisions/marked-intent-records.md). That finds every delete, whoever made it.
It also reads the logs of the machines whose rows come from a host that has its lease and is out of reach, which finds a change of settings. While there is such a host, the check follows an orderly exit too.

A change can still be missing for the moment that gossip takes after a partition has ended, or until the rescue has reached a machine whose owner died unheard. That is the lag of any host's list, and `own-writes` ends with a restart.

## Tests

`a_restarted_host_lists_what_a_host_that_it_cannot_reach_had_done_for_it` and `a_restarted_host_does_not_list_what_a_lost_host_had_deleted_for_it`

## Cost

The check keeps 8 bytes for each name in the index, and goes through the replica once. A host that restarts in a partition makes one lookup for each machine on the other side, 64 at a time, if it is asked for a list.
Its lists get 503 until that is done, or until the fleet has removed its old lease.
