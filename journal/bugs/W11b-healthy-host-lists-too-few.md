# W11b. A host that joined was healthy with machines missing from its list

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Every host was lost, and clients asked a new one for ten of 40 machines while it started. A second host
joined it, and was healthy with 30 machines for 12 s.

## Cause

The first host had looked those ten up, and so held them as hints. A newcomer copied only the rows that
its peer had passed on, which leaves out hints, rows that wait for the rate limit, and rows that came after
a gap in their author's entries.

## Fix

A newcomer first takes those as hints of its own, and then copies the rest. It reads nothing more from the
bucket before it is healthy.

## Tests

`lists::a_newcomer_that_is_ready_lists_the_machines_that_its_peer_has_only_looked_up`, in the simulator,
`a_newcomer_sees_its_peers_hints_and_unsent_rows` and
`a_newcomer_sees_the_rows_that_reached_its_peer_after_a_gap` failed without the fix.

## Cost

One more call to the peer as a host starts, and another for each 512 such rows. The call is new in format 3.
Of rows after gaps it copies at most 4,096.
