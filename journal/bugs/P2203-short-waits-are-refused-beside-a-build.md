# P2203. A server with many short waits has requests refused while its guest is busy with other work

**State:** open

**Found by:** a separate test of the guests' limit, in virtual time. The limit brought this.

## How it shows

A guest has a whole core and a build in the background. Its server has answered some quick requests, and then gets 40 a second that each wait 0.4 s. A third are refused.
With a quarter of a core, so are a third of four a second that wait 3 s.

## Cause

`crates/core/node/src/admission/guest_limit.rs` finds other work only after about 0.5 s of CPU with few answers, and these answers come sooner. The server's best latency is that of its quick
requests, so the limit stays near ten. By its CPU, its rate and its latency, this server looks just like one that works.

## What was considered

Only a change of the limit tells the two apart: with more requests, a server that waits is no slower. So the host could raise the limit for a round when requests wait, and keep it if the latency holds.
[A first try](P2203-trial.patch) raises it by half for as long as the CPU for each answer falls. In unit tests that cures the guest with a whole core, but 6 of 48 mixes still have refusals, against 8.
It changes every overloaded guest and has not run in the simulator, so it is not in. Such a rule could also lower a limit that has run away, as in [P2202](P2202-long-waits-are-refused-beside-a-build.md).

## Known issue

While a guest's processors are kept busy by other work, its server may be given only about ten requests at once, if each waits for less than half a second of the guest's CPU time.
Past that, requests wait in the host, and some get a retryable 503. `known_bug_many_short_waits_beside_a_build_are_all_served` shows it.
