# P2161. A host whose time was withheld kept its machines and its clients

**State:** fixed

**Found by:** a separate test, in which a host ran for 40 ms in every 400.

## Cause

A host judged its pace by a task that it started only once it was running again. Its health check did not go by its pace at all.

## Fix

It also counts how late its own timers are, and fails its health check before it resigns. [The decision](../decisions/slow-computers.md) has the figures.

## Tests

`a_slow_host_is_unhealthy_before_it_resigns_and_healthy_once_it_runs_again`, `no_host_is_unhealthy_or_resigns_when_most_are_slow`
