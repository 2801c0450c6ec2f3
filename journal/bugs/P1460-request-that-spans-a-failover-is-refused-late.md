# P1460. The oracle called a refusal late that came 8 s after a failover

**State:** fixed

**Found by:** a fresh seed in `scripts/test`, on `967dc1e6`.

## How it showed

In seed 93331581066933, with 39 simulated hosts on one core, a request got its 503 after 12.6 s.

## Cause

The request arrived at 65.77 s, and its machine's owner was stopped at 66.70 s. The request's host claimed the machine at 70.39 s. The deadline woke the request's task at 74.77 s, as it should.
That task then waited 3.64 s for a core, and refused at 78.41 s.

`answer-in-time` counts a request's 10 s from when its machine has a live owner, so it held, with 8.0 s. The oracle counted from the arrival.

Two guesses were wrong. A claim does not begin the deadline again. And the real ingress's `time_to_refuse`, which the simulator's lacks, did not save the seed: the lag was 33 ms at the arrival.

## Fix

The oracle now lets a request's answer come over 10 s after the arrival, if all of these hold:

- The machine was claimed from an owner whose lease was over. A hand-over does not count.
- That owner was killed, was paused or lost its lease within 10 s of the arrival.
- The answer comes within 10 s of that claim, as is promised.
- Its task was ready within 10 s of the arrival, and only waited for a core. The executor measures that wait.

At first any change of owner counted, which a separate review found too weak.

So a host that began a deadline again would still be caught. Hosts are unchanged. The same wait with no failover does break the promise, which is [P206](P206-starved-host-refuses-late.md).

## Tests

`a_request_that_spans_a_failover_is_refused_within_10_s_of_the_claim_by_a_host_that_lags` shows what is allowed. These each break one condition, and demand that the oracle objects:

- `a_hand_over_does_not_excuse_a_late_refusal`
- `a_failover_does_not_count_for_a_request_that_was_late_before_it`
- `a_failover_excuses_no_late_refusal_that_did_not_wait_for_a_core`

## Cost

None.
