# P3258. An endless answer blocks every move that the operator asks for

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

While one client follows a guest's server-sent events, every `POST …/move` gets 502. A long upload or download does the same.

## Cause

A move waits for the requests in the guest, and `waited_for_requests` lets that time run out only while the whole host is being vacated. That is right for the balancer.
And a move's call lasts 9 s, where a stream is given 15 s.

## Fix

The owner knows the operator's move as the release that its own mover has not asked for. Such calls share one wait while they follow each other within 9 s, and that wait runs out as a drain's does.
The first calls still get 502. A move that went on after its call would need no repeat, but a client that did repeat it could then move the machine twice.

## Tests

`an_endless_stream_holds_up_the_operators_repeated_move_only_for_its_time` and `a_move_that_the_operator_gave_up_does_not_shorten_the_wait_of_a_later_one`.
