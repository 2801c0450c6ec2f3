# P383. An event stream skipped the events of a host that was cut off

**State:** fixed

**Found by:** the mix `projects-moves` of [the check from outside](../runs/outside-checks.md#4f9b157d).

**Reproduction:** promised/stream-misses-events-of-a-host-that-was-cut-off

## How it showed

Two hosts of five were cut from the others for 14 s, and kept the bucket. An open stream had a gap for each. Two events of the cut's first second never came,
though the webhook got them. A separate test of the record of requests showed the same of a host that lost the bucket too.

## Cause

A stream took the end of a lease for the end of that host's events. It forgot how far it had read, and moved its time on. The host came back under a new lease
with the same events, and was read only from then. A list that was made meanwhile did not name the host as `unreachable`.

## Fix

A stream remembers how far it has read each address, and reads a host that is new to it from the stream's own beginning. Its time for resuming waits for the hosts
that are [unaccounted for](../decisions/absent-hosts.md), and a list names them.

## Tests

`the_events_of_a_host_that_lost_its_lease_in_a_cut_come_when_it_is_back` and `the_events_of_a_host_that_resigned_in_a_cut_come_when_it_is_back` failed without the fix.

## Cost

A host whose computer has lost power cannot be told from one that is cut off. For up to the hour for which events are kept, lists name it, and a stream that is resumed repeats
the events since then. E2B's list cannot name a host, and is refused for only the first 20 s.
