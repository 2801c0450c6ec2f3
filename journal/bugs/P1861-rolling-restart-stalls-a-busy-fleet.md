# P1861. A rolling restart of a busy fleet stalls requests

**State:** partly fixed

**Harm:** high

**Found by:** a separate test of `51536816`, on real processes. [The simulator](../decisions/simulated-cpu.md#the-peak-load) showed it too.

## How it showed

With the hosts' cores 60% busy, requests for Linux machines waited for 10 to 30 s, and some went unserved.

## Cause

A leaving host handed over up to 64 machines at once, to hosts that were chosen with no regard to their CPU or to their own coming restart. Its paused machines were taken at once too, by their next requests.

## Fix

[The taker paces a move](../decisions/paced-moves.md), and restarted hosts come first. It keeps its place [until the guest has caught up](../decisions/one-mover.md#the-pace), and a busy one rests after that.
**That is not enough on hosts of one core with emulated guests:** at 63% CPU a restart still left 401 of 7,208 calls unserved.

## Tests

`a_taker_with_one_core_lets_no_guest_stop_until_the_one_before_has_started`, `a_rolling_restart_of_a_busy_fleet_leaves_no_request_unserved` and `a_rolling_restart_that_waits_for_the_fleet_to_settle_moves_few_machines_twice`.

The simulator had a test that was expected to fail. After other fixes it showed the stall in none of its 16 seeds, nor in 16 more at a sixth more load, and on one build only
among 64. Real hosts still stall, so that test is now of real processes.

## Known issue

If the hosts' cores are 60% busy, a rolling restart can hold more than 1% of requests for over 2 s, and leave some unserved. Wait for `settled` between hosts.
`testing/blackbox/known-bugs/run P1861` shows it.
