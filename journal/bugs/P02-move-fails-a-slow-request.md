# P2. A drain or a SIGTERM failed any request that needed 3 s more

**State:** assumed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A POST of 6 s got 502 when its machine's host was drained or told to exit. So did a large `roost cp`. A host
that was leaving also cut its own clients' requests for other hosts' machines after 10 s.

## Cause

A move was a suspend, which closes the gate and gives the requests inside 3 s. It cannot give them much more
with the gate closed, because the requests that wait outside have deadlines.

## Fix

A planned move first waits with the gate open, until the requests that the guest had have finished
(`crates/core/node/src/machine/owner/finish_requests.rs`). It then closes the gate. If a newer request is
long too, it opens the gate again and tries later, holding new requests a little longer each time, from 3 s
up to 7.5 s. A host that exits with nobody to take its machines does the same, and it waits for its own
clients too.

So that a drain ends, it waits for 45 s in all. An answer that has begun and has no stated length gets 15 s,
from its own start or the drain's, whichever is later, and WebSockets and the agent's streams are not waited for. The balancer cuts off no request that a drain
would wait for. A request that outlasts these limits still gets 502, and a machine that always has requests
of over 7.5 s in flight has no moment to move without cutting one.

## Tests

In the simulator, `long_requests::a_move_or_an_exit_waits_for_a_long_request_and_serves_others_meanwhile`,
`long_requests::a_move_finds_its_moment_among_long_requests_that_follow_and_overlap_each_other` and
`long_requests::a_request_that_never_ends_holds_a_move_up_only_for_its_time`. On real processes,
`odd_clients::an_upload_outlasts_a_sigterm_for_its_machines_host_or_for_its_own`.

## Cost

A drain or an exit may take 45 s longer. Meanwhile a call on such a machine may wait for an attempt, which
usually takes 2 s, and a Linux guest syncs at each. Requests that were held for long may leave the move too
little time, and get 503.

## Machines with long requests kept the balancer from the others

**Found by:** a tester of the fix for P2

A round of the balancer tries only the first few machines of its list, and one that was kept for its requests
stayed at the front. So a few such machines could keep all the running ones behind them from a host that had
joined. They now take turns at the end of the list. This was found by reading, and shown in the simulator by
`long_requests::machines_that_are_kept_for_their_requests_do_not_keep_the_balancer_from_others`. It costs
nothing.

## What is left

A connection cannot move with its machine, so a machine that always has a request in flight either stays or
fails one. Each choice breaks a promise, and a longer wait only moves the limit, since a request may be endless.

- A drain and an exit must end, so they cut off what is left after 45 s. That is against `upgrade` and
  `key-rotation`, which promise no failed request. A download of `roost cp` that is cut off so fails, and is not
  repeated. The test is `long_requests::known_bug_a_request_outlasts_a_rolling_restart_however_long_it_takes`.
- Nobody waits for the balancer, so it cuts off nothing, against `fair-share`. On real processes, with three
  overlapping uploads of 9 s in each of 20 machines, a new host had none of them after 170 s. No request
  failed, but the attempts held 70 of 6,413 short ones for over 1 s, and for up to 3 s. The test is
  `long_requests::known_bug_a_joiner_takes_its_share_of_machines_that_always_have_a_request`.

## Untried

An exit must cut a request, though `--exit-within-s` lets an operator allow any time. A drain could wait longer too, and `roost cp` could repeat a download that was cut.

## Known issue

A request that is still in a guest 45 s into a drain or a SIGTERM gets 502, and an answer that has begun is broken off,
after 15 s if it has no stated length. A host that joins gets no machine that always has a long request in flight.

A request may never end, and a host that exits must, so one of the two is cut. The balancer is in no hurry, and cuts none.

`known_bug_a_request_outlasts_a_rolling_restart_however_long_it_takes` and `known_bug_a_joiner_takes_its_share_of_machines_that_always_have_a_request` show it.
What does hold is tested by `a_request_that_outlasts_an_exit_is_cut_off_after_45_s_and_its_machine_keeps_its_memory` and `a_joiner_takes_its_share_of_machines_once_their_requests_have_ended`.
