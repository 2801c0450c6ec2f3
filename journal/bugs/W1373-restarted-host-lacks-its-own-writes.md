# W1373. A restarted host's lists lacked what it did just before its crash

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

A host that was cut off from its peers answered a create, and was killed and started again as the cut ended. Its lists lacked the machine for 4.3 s.
After a delete, they showed the machine for 0.1 s. Without the cut, a create was listed at once.

## Cause

A starting host copies a peer's replica, and the peer had not heard of the change.

## Fix

A new process reads the leases that have had its name. If one did not end in an orderly exit, its first list of machines, volumes or tokens waits until it has compared the index with the copy,
and has read the log of each machine whose row is still its predecessor's (`crates/core/node/src/reconcile/predecessor.rs`). `/healthz`, creates and calls that name a machine wait for none of that.

The comparison is made only if a list is asked for before the fleet has removed that lease, which takes over a minute. Otherwise the loss of forty hosts would have each of them list the whole index during the failover.
A host that found no peer to copy does not make it. [W1511](W1511-restarted-host-lacks-what-others-did-for-it.md) and [W1512](W1512-wiped-fleet-lists-a-deleted-machine.md) are what this leaves.

A note of each change on the host's disk was weighed too. It would cost no listing, but a host may come back with an empty disk.

## Test

`a_restarted_host_lists_what_it_had_just_made`, `a_restarted_host_lists_what_it_had_just_changed_and_not_what_it_had_deleted` and
`only_lists_after_a_crash_need_the_bucket_and_only_until_the_old_lease_is_removed`

## Cost

A start reads its predecessor's lease. The first list after a crash waits for one listing for each thousand names, eight at a time, and for a lookup of each machine that has not been taken over yet, 64 at a time.
On real processes, with 187 such machines and reads of 10 ms, it took 0.2 to 0.3 s where it had taken 0.02.
It gets 503 if that takes longer than its deadline, or while the bucket is away. For 2.4 million machines that is 2,400 listings, so about half a minute of 503 on that host's lists if each takes 0.1 s.
That figure is worked out, and was not measured.
