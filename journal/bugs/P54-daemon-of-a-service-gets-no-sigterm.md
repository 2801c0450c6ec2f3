# P54. A daemon that a service had left was killed with no SIGTERM

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

## How it showed

A service started a daemon and exited with 0. At `roost service rm` the daemon got only SIGKILL.

## Cause

SIGTERM went to the process group of the service's first process, and so only while that ran.

## Fix

If the first process has gone, each process in the service's cgroup gets SIGTERM.

## Tests

`service::a_daemon_that_a_service_has_left_is_asked_to_end` failed without the fix.

## Cost

A daemon that ignores SIGTERM delays the next service by 5 s. It takes a new image.
