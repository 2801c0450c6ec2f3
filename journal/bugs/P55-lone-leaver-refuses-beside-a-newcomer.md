# P55. A host that began to leave alone refuses a request that a newcomer could serve

**State:** fixed

**Found by:** the simulator, in seed 75164545245326 on `00a83900`. It was one seed of 100,000, and has not been shown on real processes.

## How it showed

A lone host got a SIGTERM, and was still there 21 s later. Another host had started meanwhile. A request through that one got a retryable 503 after 9 s, which said that the machine's host was shutting down. That breaks `all-answer`.

## Cause

A host left in phases: it offered every machine, then forbade wakes and saved the rest. In the second phase it offered its sleeping machines again, but only once it had logged that it was waiting for a guest.
It put that off while any guest had a request to finish. In the seed one guest had hung with a request in it, so for 45 s the other machines could be neither woken nor taken.

## Fix

Each machine has a loop of its own, which releases it whether or not there is a taker ([leaving](../decisions/leaving.md)).

## Test

`a_host_that_began_to_leave_alone_keeps_no_machine_from_a_newcomer`.
