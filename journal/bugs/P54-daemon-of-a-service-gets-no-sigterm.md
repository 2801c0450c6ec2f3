# P54. A daemon that a service had left was killed with no SIGTERM

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

## How it showed

A service started a daemon and exited with 0. At `roost service rm` the daemon got only SIGKILL.

## Cause

SIGTERM went to the process group of the service's first process, and so only while that ran.

## Fix

If the first process has gone, each process in the service's cgroup gets SIGTERM.

## What the first fix missed

A tester found that a daemon with a session of its own still got no SIGTERM while the first process ran. Now the first process's group gets it, and so does
each process of the cgroup that is outside that group.

## Tests

`service::a_daemon_that_a_service_has_left_is_asked_to_end` failed without the fix, and so did
`a_daemon_is_asked_to_end_while_the_first_process_runs` without the second. The tester's script now holds.

## Cost

A daemon that ignores SIGTERM delays the next service by 5 s. If a service is a supervisor, its children get SIGTERM when it does, and not in the
order that it would choose. It takes a new image.
