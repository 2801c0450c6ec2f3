# L22. A host that was starved of CPU lost its guests' memory

**State:** partly fixed. It is fixed for a host that has `CAP_SYS_NICE`, which the guide's unit now grants.
Without that, a host can still be starved so badly that it loses its lease.

## How it showed

In the reproduction on real processes, a host without `CAP_SYS_NICE` ran at the lowest priority beside
16 busy loops on one core. That gives each of its threads 0.09% of the core. The others ended its lease
and took its running machines, in every run.

## Cause

- The guide's unit did not let the host raise its liveness thread's priority, and the host said so
  only at the debug level.
- Beside busy threads, Linux makes a thread wait in proportion to its time slice. With the usual slice
  that came to 3 s there, which is more than a term.
- The liveness thread handled up to 128 datagrams before its other tasks, which then took seconds.
- Time that the host's threads waited for a core counted towards the 6 s that mean a deadlock.

## Fix

- The unit grants `CAP_SYS_NICE`. Without it a host logs a warning, and so does `roost doctor`.
  [L23b](L23b-liveness-thread-waits-for-others.md) removes what was left for a host that has it.
- The liveness thread asks for a slice of 0.1 ms, which needs no privilege but needs Linux 6.12.
- Datagrams are handled for 2 ms at a turn, and the liveness thread's own lateness is not counted
  towards a deadlock.

Two more things were tried. Having a starved holder name no witness failed, since the first long wait
comes before it can write that. Having witnesses wait 4.5 s longer while the holder's kernel still
accepts a connection helped, and is not in yet. For all hosts it would make a frozen host's failover
take 7.3 s and not 2.8 s. For only those that lack the priority, it needs a field in the lease, and so a
new format.

**What remains.** A host that gets no CPU cannot renew its lease or save its guests, and is to its peers
exactly like one that is stopped. A stopped host must be replaced within 10 s. So some starvation
defeats any design, unless the host may raise its priority. These are runs of 45 s without the
capability, from builds on the way to this one. The table gives the runs that lost nothing.

| busy loops | each thread's share | short slice | and a compiler beside it (naming no witness, or not) | longer wait | and a compiler |
| ---: | ---: | --- | --- | --- | --- |
| 16 | 0.09% | 2 of 2 | 1 of 4 | | 4 of 5 |
| 24 | 0.06% | 1 of 1 | | | |
| 32 | 0.05% | 1 of 3 | 1 of 2 | 2 of 2 | 0 of 1 |
| 48 | 0.03% | | 0 of 1 | 1 of 1 | 1 of 1 |
| 64 | 0.02% | | 0 of 1 | 0 of 1 | 0 of 1 |

An idle liveness thread uses 0.4% of a core when it can, so all these rows are far below its need, and
the bound is not sharp. The reproduction holds on a quiet computer, and may not on a crowded one.

## Tests

- `the_thread_has_a_short_time_slice`
- `the_time_that_a_host_waits_for_a_core_does_not_count_towards_a_deadlock`
- `a_backlog_of_datagrams_does_not_hold_up_the_other_tasks_of_a_starved_thread`
- `a_host_whose_threads_wait_seconds_for_a_core_loses_no_memory`, in the simulator
- `a_host_without_priority_loses_no_memory_however_starved` is expected to fail, and shows what remains.

The simulator used to excuse a lost lease once a thread waited 625 ms for a core. Now nearly half its
seeds give hosts the priority, and then no starvation excuses anything. In the others the wait must be
a quarter of the ride-out, which is 1.9 s by default.

## Cost

None.
