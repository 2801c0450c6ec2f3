# P7. A failover that needs a boot is late under emulation

**State:** assumed

**Found by:** the directed faults that were aimed at `8c13f9e`.

## How it showed

Five machines had written to their volumes, so they had to boot when their host died. On a host with two cores the last
answered more than 10 s after the death, against `failover`.

## Cause

The lease takes 2.5 s. Each emulated boot, with the start of its server, then takes several seconds of a core.

## Fix

None exists for every case. Memory cannot be resumed with a volume that has changed since, so such a machine must boot and
start its programs again, and those are the tenant's: they may need any amount of CPU. If each of n machines needs c seconds
and the survivors have k cores, the last cannot answer before 2.5 + n c / k seconds, in whatever order they start. To save
the memory with every write to the volume would avoid the boot, at the price of a capture for each `fsync`.

Meanwhile a request gets a refusal that it may retry, within 10 s, and the boot goes on. In a run of the five machines on
a busy computer, their host used 31 s of its two cores, the last answered after 19.2 s, and every attempt was served or got 503
within 9.3 s.

## Tests

In the simulator,
`refusals::requests_are_refused_in_time_while_a_failover_waits_for_a_slow_boot` checks the refusals.

## Cost

None.

## Known issue

A failover that needs a boot can take over 10 s under emulation, and 19 s has been seen. No fix exists when the boots need more CPU than the
other hosts have. Requests get a retryable refusal in time meanwhile.

Boots that each need c seconds of a core cannot end, n of them on k cores, in under nc/k seconds.

`known_bug_a_failover_is_in_time_however_long_its_boots_take` shows it.
What does hold is tested by `a_failover_whose_boots_take_over_10_s_refuses_in_time_and_then_serves`.
