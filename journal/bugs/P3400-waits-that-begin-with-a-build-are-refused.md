# P3400. Long waits that begin together with a build can be refused

**State:** open

**Found by:** a model of the guests' limit, while that was designed again.

## Cause

[The limit](../decisions/adaptive-concurrency.md) opens only once the guest has been seen to compute without the server's requests. If the server already holds four, that takes 4.5 s of the guest's CPU,
which is longer than a deadline in a guest with a part of a core. Once open, the limit follows the server's latency, and very uneven waits can take it down again.

## What was tried

A quicker verdict is what caused [P2520](P2520-busy-guest-is-given-all-its-backlog.md). The guest's init could say which processes use its CPU, and that would end the guessing. It has not been tried.

## Known issue

While a guest's processors are kept busy by other work, some requests that only wait can get a retryable 503. That happens if the work begins just as they do and the guest is short of a core,
or if their waits are very uneven. `known_bug_long_waits_that_begin_together_with_a_build_are_all_served` shows it.
