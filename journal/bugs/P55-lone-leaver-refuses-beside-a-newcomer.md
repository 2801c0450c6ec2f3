# P55. A host that began to leave alone refuses a request that a newcomer could serve

**State:** open

**Found by:** the simulator, in seed 75164545245326 on `00a83900`. It was one seed of 100,000, and has not been shown on real processes.

## How it showed

A lone host got a SIGTERM, and was still there 21 s later. Another host had started meanwhile. A request through that one got a retryable 503 after 9 s, which said that the machine's host was shutting down. That breaks `all-answer`.

## Cause

It has not been traced. By the seed's trace, the leaving host neither woke the machine nor released it to the newcomer. No fix has been tried.

## Test

`known_bug_a_host_that_began_to_leave_alone_hands_its_machines_to_a_newcomer` replays the seed, and is expected to fail.

## Known issue

A lone host that is slow to exit after a SIGTERM can keep a machine from a host that has started since, so that requests
get a retryable 503. It was seen only in the simulator, and no fix has been tried.

Shown by `known_bug_a_host_that_began_to_leave_alone_hands_its_machines_to_a_newcomer`.
