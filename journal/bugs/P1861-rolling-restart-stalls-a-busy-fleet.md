# P1861. A rolling restart of a busy fleet stalls requests

**State:** open

**Found by:** a separate test of `51536816`, on real processes. [The simulator](../decisions/simulated-cpu.md#the-peak-load) shows it too.

## Cause

A leaving host hands over up to 64 machines at once, to hosts that are chosen with no regard to their CPU. `/healthz` is 200 while a host is still swamped by restores, so the next restart comes too soon. No fix has been tried.

## Known issue

If the hosts' cores are 60% busy, requests for Linux machines can wait for 10 to 30 s in a rolling restart, and some go unserved.
`known_bug_a_rolling_restart_of_a_busy_fleet_holds_few_requests_for_2_s` shows it.
