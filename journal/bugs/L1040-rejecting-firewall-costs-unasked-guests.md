# L1040. A host behind a firewall that rejects was taken to have exited

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** lost/rejecting-firewall-costs-unasked-guests

## How it showed

A host was cut off for 10 s by a firewall that rejected what came to it. An alarm and a change of labels each took a machine from it, which lost its memory.
A stream of events that was resumed during such a cut skipped that host's events.

## Cause

A refused connection counted as proof of an exit. A firewall refuses in the same way, with ICMP or with a reset.

## Fix

A host that exits says so in its lease, and a crash monitor says so for one that has crashed. A refusal only has the lease read. See [the decision](../decisions/absent-hosts.md).

A witness still goes by a refusal when it decides whether to wait beyond a term for a holder that may be starved, since `quick-failover` leaves no time for that wait.

## Test

`a_host_behind_a_firewall_that_rejects_is_not_taken_to_have_exited`, and `the_events_of_a_host_that_lost_its_lease_in_a_cut_come_when_it_is_back`, which now has such a cut too.

## Cost

A host that dies together with its crash monitor or after its lease has ended, or whose build is earlier, counts as a lost computer does. Alarms and changes that need no guest wait for 20 s, and so does a new format.
Lists of events name it as unreachable until it is restarted, or for an hour, and its webhooks' events may be `pending` for as long before they count in `given_up`. Requests and wakes fail over as fast as before. Each host reads an exited host's lease once.
