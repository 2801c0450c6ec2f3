# W1377. An outdated copy could answer on a host whose clock was being slewed

**State:** fixed

**Attacked:** yes

It was tried by a restart in place from `51536816`, and by reading what crosses it. No real clock was slewed.

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

In the simulator, an owner whose clock ran far slower than its peers' was cut off. It was still answering when they had ended its lease.

## Cause

A host answers for as long as its own clock says that its lease lasts, and allows for an error of 2%. That clock was `CLOCK_BOOTTIME`, which chrony by default slews by up to 8.3% while it corrects
a large error. That gave about 0.1 s of answers after a term, and 0.3 s after the default ride-out. The guide only advised a lower `maxslewrate`.

## Fix

The clock is now `CLOCK_MONOTONIC_RAW`, which is never slewed, plus the time suspended (`crates/core/types/src/steady_clock.rs`). Timers still follow the slewed clock, so each looks at the true one when it fires, and
waits on if it is early. A late timer lets no answer out, since every answer reads the clock itself.

## Tests

`the_clock_keeps_the_true_rate_while_it_is_slewed_and_counts_a_suspend` and `a_timer_does_not_fire_early_while_its_own_clock_is_slewed_forward` use a model of the kernel's clocks. No real clock was slewed.

## Cost

A reading is three calls into the vDSO, where it was one: 74 ns against 24, in a loop of the same calls in C.

## What no clock can prevent

A virtual machine that is frozen together with its clocks stays outside the assumptions.

Take two runs. In the first, a host gets a request just after a renewal, and must answer it with no round trip. In the second, the host is frozen with its clocks just after that renewal,
its machine is taken over and changed, and it is then resumed and gets the same request before any other packet. The host sees the same in both, so it answers in both.
So one of three things must go: answers without a round trip, the takeover of a silent host's machines, or the frozen clock.

| Cheaper remedy | Why it is not exact |
| --- | --- |
| Read a clock that counts a suspend. | Hosts do. A hypervisor can stop that too. |
| Check the wall clock as well. | It comes from the same counter, and is stepped only later, by a daemon. |
| Compare with the times in peers' datagrams, or the bucket's `Date`. | A host that hears from either already learns that its lease has ended, at its next renewal. The wrong answers come before that, or during a cut. |
| Refuse a lease to a host whose clock has been slow. | That catches only a steady error. `Date` has whole seconds, so 2% shows after minutes, and a freeze gives no warning. |
| Go by a date that the client sends. | Most send none, and a wrong one could stop a host. |

To ask a witness before each answer would be exact. It puts a round trip into every request, and was not tried.

Stored data is safe even then. `an_outdated_copy_that_answers_by_a_frozen_clock_has_no_write_acknowledged_or_stored` shows that with clocks that are 90% out.
