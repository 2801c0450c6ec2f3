# P54. A daemon that a service had left was killed with no SIGTERM

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

**Attacked:** yes

## How it showed

A service started a daemon and exited with 0. At `roost service rm` the daemon got only SIGKILL.

## Cause

SIGTERM went to the process group of the service's first process, and so only while that ran.

## Fix

If the first process has gone, each process in the service's cgroup gets SIGTERM.

## What that left

A tester found that a daemon with a session of its own still gets no SIGTERM while the first process runs. Programs under `sudo`, `timeout` and `setsid`
had no time to save their state either. A service can pass the signal on itself, with a `trap`.

## A second fix, which was undone

It sent SIGTERM to the first process's group and to each process of the cgroup outside that group. Another tester found that a supervisor's child then got
the signal twice, or before the one that it expects, and did not save its state. That happened with supervisord too.

Init could signal only those processes that have lost their parent. But it cannot know whether one has been asked already, as by a script that runs
`nginx -s quit` and exits, and would interrupt that in the same way. So this was not tried, and the second fix was undone.

## Tests

`service::a_daemon_that_a_service_has_left_is_asked_to_end` failed without the first fix. `a_child_in_a_group_of_its_own_is_left_to_its_supervisor` fails with
the second, whose own test it replaces. The tester's script with a supervisor now holds. `P54-daemon-beside-a-running-service-gets-no-sigterm.py` shows what is left,
and is expected to fail.

## Cost

A daemon that ignores SIGTERM delays the next service by 5 s. It takes a new image.

## The third fix

The first SIGTERM is as it was. At the moment when the processes outside the first one's group would have been killed, they now get SIGTERM, and 5 s more. So none is worse off than before, and a
supervisor has had its 5 s. If there is such a process, the next service starts up to 10 s after the change, and not 5.

`service::a_daemon_beside_a_running_service_is_asked_to_end_but_only_after_its_supervisor` replaces the script, and the unit test of a supervisor's child. A machine keeps the init of its image,
so one from an older image behaves as before.
