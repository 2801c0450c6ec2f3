# L3002. A host at its limit of tasks aborted, and all its machines went back

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

With a limit of 200 tasks and 50 Linux machines, the host exited with 134 and "OS can't spawn worker thread". Podman's default limit is 2,048.

## Cause

Nothing counted tasks, so guests took them all. And tokio's `spawn_blocking` panics if it can start no thread while its pool has none (`spawn_task` in its `blocking/pool.rs`).
The pool's idle threads ended after 10 s.

## Fix

Each of the host's runtimes starts a blocking thread at once, and lets none end, so tokio queues the work (`build_runtime`). The webhooks' runtime is no longer started at its first use.
Tasks are counted as memory is, against the tightest of the control groups' `pids.max`, `RLIMIT_NPROC`, `threads-max` and `pid_max`. Paused guests are evicted, then wakes are refused, and the
host tells its peers that it has no room. The reserve also leaves QEMU the threads that it starts later. The guide's container has no limit. A pod cannot set its own, and a kubelet sets none by default.

## Tests

`paused_guests_give_way_for_descriptors_and_tasks_and_then_a_wake_is_refused`, `the_limit_on_tasks_that_has_least_left_counts`

## Cost

Six more threads in an idle host, and blocking threads stay once a burst has started them. A few small files are read twice a second. Past half of `pid_max` or `RLIMIT_NPROC`, every process is looked at.
