# W1373. A restarted host's lists can lack what it did just before its crash

**State:** open

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

A host that was cut off from its peers answered a create, and was killed and started again as the cut ended. Its lists lacked the machine for 4.3 s.
After a delete, they showed the machine for 0.1 s. Without the cut, a create was listed at once.

## Cause

A starting host copies a peer's replica, and the peer had not heard of the change. `own-writes` ends at a restart, but the brief has no such end.

## Why it stays

No fix was tried. A host keeps nothing, so it could only scan the whole index before its first list, and every restart would wait for that.
The likeliest fix is to scan only if the last lease of that name did not end in an orderly exit.

## Known issue

If a host crashes before it has gossiped a change, its lists lag like any other host's once it has started again. A call that names the machine is right.
`known_bug_a_restarted_host_does_not_list_what_it_had_just_made` shows it.
