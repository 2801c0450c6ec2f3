# W1377. An outdated copy can answer on a host whose clock stood still or ran slow

**State:** open

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

In the simulator, an owner whose clock ran far slower than its peers' was cut off. It was still answering when they had ended its lease.

## Cause

A host answers for as long as its own clock says that its lease lasts.

## Why it stays

This is an argument, and nothing was built.

Take two runs. In the first, a host gets a request just after a renewal, and must answer it with no round trip. In the second, the host is frozen with its clocks just after that renewal,
its machine is taken over and changed, and it is then resumed and gets the same request before any other packet. The host sees the same in both, so it answers in both.
So one of three things must go: answers without a round trip, the takeover of a silent host's machines, or the frozen clock.

| Cheaper remedy | Why it is not exact |
| --- | --- |
| Read a clock that counts a suspend. | Hosts do: it is `CLOCK_BOOTTIME`. A hypervisor can stop that too. |
| Check the wall clock as well. | It comes from the same counter, and is stepped only later, by a daemon. |
| Compare with the times in peers' datagrams, or the bucket's `Date`. | A host that hears from either already learns that its lease has ended, at its next renewal. The wrong answers come before that, or during a cut. |
| Refuse a lease to a host whose clock has been slow. | That catches only a steady error. `Date` has whole seconds, so 2% shows after minutes, and a freeze gives no warning. |
| Go by a date that the client sends. | Most send none, and a wrong one could stop a host. |

One cause has an exact remedy that was not tried. A time daemon slews `CLOCK_BOOTTIME`, and chrony by default does so by up to 8.3% while it corrects a large error. `CLOCK_MONOTONIC_RAW` is never slewed,
but it stops in a suspend, and timers do not follow it. Holders and watchers would both need the two clocks together. A slew of 8.3% gives about 0.1 s of answers after a term, and 0.3 s after the default ride-out.
A takeover has to fit into that. `maxslewrate 10000` keeps chrony within the assumption.

To ask a witness before each answer would be exact. It puts a round trip into every request, and was not tried.

## Known issue

If a host's clock runs over 2% slow, or its virtual machine is frozen together with its clock, it can answer from an outdated copy for the rest of its lease. Stored data is safe.
`known_bug_an_outdated_copy_answers_on_a_host_whose_clock_runs_slow` shows it.
