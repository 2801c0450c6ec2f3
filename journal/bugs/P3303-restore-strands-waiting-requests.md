# P3303. A restore strands the requests that wait for its machine

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

Requests that wait in the host for a busy guest at a restore, a reboot or a delete can hang for 9 s and get a retryable 503, though the new guest is idle. That is against
`x-backlog`.

## Cause

The wait for a turn did not watch the gate, and the requests that were cut off kept their places in the queue of a guest that had ended. The simulator had its own copy of that wait, which did watch.

## Fix

The wait is now `Node::await_turn`, for hosts and simulator alike. Whenever the gate closes, a waiting request goes back to the machine's owner, and keeps its rank. It holds up no move meanwhile.

## Tests

`a_request_that_waits_for_a_guest_that_is_rebooted_goes_to_the_new_one`, `a_request_that_only_waits_holds_up_no_move_and_goes_back_to_its_router`

## Cost

A request that waits in the host when a client suspends its machine is refused with 503 at once. Before, it could still get its turn while the guest's other requests finished.
