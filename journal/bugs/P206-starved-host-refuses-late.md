# P206. A starved host can refuse a create slightly late

**State:** open

**Harm:** low

**Found by:** one of some 20,000 fresh seeds of the simulator, on `2de6b649`.

## Known issue

If a host begins to wait long for a core while it holds a call, its refusal can come after the promised 10 s. With 39 simulated hosts on one core, a create got its 502 after 10.12 s.
`known_bug_a_host_that_begins_to_lag_during_a_call_refuses_it_late` shows it, and `known_bug_a_host_that_begins_to_lag_during_a_request_refuses_it_late` shows the same of a request.
`testing/blackbox/known-bugs/run P206` runs the seed that found it.

## Cause

On `2de6b649`, seed 145018835471995 was traced. The create began at 26.24 s, and the host still answered other calls in 3 ms at 30.9 s. Its deadline came at 35.24 s.
Around then the host ran only at 34.53, 35.68 and 36.37 s, and it answered in the last of those turns. A host that lags leaves itself more time to refuse, but it works that out when a step begins.

## Why it stays

No margin is a fix. A host refuses at some time before the 10 s are over, and that refusal needs a core. A lag that begins just then, and outlasts the margin, looks like no lag until it is too late.
In [P1460](P1460-request-that-spans-a-failover-is-refused-late.md), a task waited 3.64 s for a core, on a host whose lag had been 33 ms when the request arrived.

On `30c07aba` the seed shows the same in another create, which began at 14.67 s and was refused after 11.14 s. For its last 4 s the host ran about once a second.

Working the margin out again during the wait might have saved this seed. It has not been built: it would only make the bug rarer, and would refuse calls that a short lag now merely delays.
A call that changes something would also get 502 while its owner could still carry it out, since the first deadline has been sent there.
Refusing from the liveness thread has not been tried either. That thread would have to own clients' connections, and a lease is lost if it waits.
