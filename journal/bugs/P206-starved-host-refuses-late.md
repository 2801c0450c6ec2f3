# P206. A starved host can refuse a create slightly late

**State:** open

**Found by:** one of some 20,000 fresh seeds of the simulator, on `2de6b649`.

## Known issue

If a host begins to wait long for a core while it holds a call, its refusal can come after the promised 10 s. With 39 simulated hosts on one core, a create got its 502 after 10.12 s.
`known_bug_a_host_that_begins_to_lag_during_a_call_refuses_it_late` shows it.

## Cause

On `2de6b649`, seed 145018835471995 was traced. The create began at 26.24 s, and the host still answered other calls in 3 ms at 30.9 s. Its deadline came at 35.24 s.
Around then the host ran only at 34.53, 35.68 and 36.37 s, and it answered in the last of those turns. A host that lags leaves itself more time to refuse, but it works that out when a step begins.

## Why it stays

No fix has been tried. Working the margin out again during the wait might have saved this seed. It cannot help if the lag begins just before the deadline, since a refusal needs a core too.
