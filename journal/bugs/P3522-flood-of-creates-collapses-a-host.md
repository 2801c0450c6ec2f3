# P3522. A flood of creates leaves a small host little time to make any

**State:** open

**Found by:** a separate test of `51536816`. It still shows.

## Cause

A refusal goes through HTTP, the token, the body's parsing and the audit line before the scheduler refuses it. Offered 7,000 creates a second, a host on one core was 99% busy and made 261 a second,
where its best is about 1,500. By those figures a refusal costs it about 115 µs, and five times its best load leaves a fifth of the core.

## What was tried

A profile of that run is flat: 22% in the kernel, 10% in tokio, 9% in hyper and `http`, and 13% in copying and allocating. No module of Roost has over 2.1%.
So only a refusal that is made before the router, without losing its audit line, could halve the cost. That was not built.

With `scripts/bench flood`, the one Python client also runs out of descriptors during the 1.5 s before the queue counts as standing, and nothing was made at all.

## Known issue

A host with one core that is offered five times the creates that it can make, makes a sixth of its best or less, and its wakes can be refused.
`testing/blackbox/known-bugs/run P3522` shows it.
