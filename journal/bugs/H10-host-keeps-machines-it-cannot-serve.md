# H10. A host kept machines that it could not serve

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

With only TCP to its peer port dropped, a host stayed healthy and kept its machines, and every other
host refused their requests for as long as that lasted. And with its commit threads stopped, a host
kept its lease, though none of its machines could be saved, moved or deleted.

## Cause

The roll call took a datagram for proof that a host could be reached. The watchdog counted only the
polls of the threads that serve requests.

## Fix

A host ignores the roll call's datagrams from a peer to which four dials in a row have failed while
those datagrams arrived. The roll call then sees an ordinary cut, and the host that is cut off resigns.
Only the kernels' part of a dial counts, so a slow peer is not taken for a blocked one.

The watchdog also counts the polls of the commit threads, and gives them an empty task every 4 s. After
ten checks with no poll the host stops keeping its lease. The checks run among the requests, so time in
which the whole process stands still does not count.

Two things are not noticed: a path that makes connections and then drops their data, and one commit
thread that hangs while another runs.

## Tests

- `a_host_that_peers_hear_but_cannot_connect_to_hands_its_machines_over`, on real hosts.
- `a_host_whose_commit_threads_hang_stops_keeping_its_lease_and_an_idle_one_does_not`.

Both first reproductions hold on a release build. The blocked host's machines answered after 15 s.

## Cost

A host whose commit threads hang loses its guests' memory, as one that crashes does. A host that can
be connected to, but can itself connect to nobody, also resigns.
