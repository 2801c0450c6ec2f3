# L22. A host that was starved of CPU lost its guests' memory

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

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

Having a starved holder name no witness failed, since the first long wait comes before it can write that.
Having witnesses wait longer helped, and is in. The model has it as `WaitForTheStarved`, in the world `starved_holder`.

- A host whose liveness thread did not get its priority sets `may_starve` in its lease.
- In the last 250 ms of its term, and every 0.5 s from then on, a witness of such a version checks the holder. That is
  there if its peer port accepts a TCP connection within 250 ms, and gossip has no other living incarnation at that
  address, which would be its successor.
- While it is there, the witness waits up to 4.5 s more, but never beyond the ride-out. It only ever ends a lease
  later than before, so safety does not rest on the check.
- A host takes `may_starve` out of its lease just before it would count as deadlocked. Otherwise replacing it would
  take 13 s.

**What remains.** A host that gets no CPU cannot renew its lease or save its guests, and is to its peers
exactly like one that is stopped. A stopped host must be replaced within 10 s. So some starvation
defeats any design, unless the host may raise its priority. These are runs of 45 s without the
capability, from builds on the way to this one. The table gives the runs that lost nothing.

| busy loops | each thread's share | short slice | and a compiler beside it (naming no witness, or not) | short slice and longer wait | and a compiler |
| ---: | ---: | --- | --- | --- | --- |
| 16 | 0.09% | 2 of 2 | 1 of 4 | | 4 of 5 |
| 24 | 0.06% | 1 of 1 | | | |
| 32 | 0.05% | 1 of 3 | 1 of 2 | 2 of 2 | 0 of 1 |
| 48 | 0.03% | | 0 of 1 | 1 of 1 | 1 of 1 |
| 64 | 0.02% | | 0 of 1 | 0 of 1 | 0 of 1 |

With the longer wait as it now is, both of two runs lost nothing beside 16, 32 and 48 loops, and both lost every machine's
memory beside 64. The build before it lost them all in one run each beside 32 and 48.

An idle liveness thread uses 0.4% of a core when it can, so all these rows are far below its need, and
the bound is not sharp. The reproduction holds on a quiet computer, and may not on a crowded one.

## Tests

- `without_privilege_the_thread_has_a_short_time_slice`
- `the_time_that_a_host_waits_for_a_core_does_not_count_towards_a_deadlock`
- `a_backlog_of_datagrams_does_not_hold_up_the_other_tasks_of_a_starved_thread`
- `a_host_whose_threads_wait_seconds_for_a_core_loses_no_memory`, in the simulator
- `a_witness_waits_longer_for_a_holder_that_may_starve_but_only_until_it_is_found_gone`
- `a_host_that_is_about_to_count_as_deadlocked_asks_for_no_longer_wait`
- `a_host_without_priority_keeps_its_lease_through_waits_of_more_than_a_term`, in the simulator
- `a_host_without_priority_is_still_replaced_in_time` guards the fix itself: the host is killed, restarted or frozen.

The simulator used to excuse a lost lease once a thread waited 625 ms for a core. Now nearly half its
seeds give hosts the priority, and then no starvation excuses anything. In the others the wait must be
a quarter of the ride-out, which is 1.9 s by default.

## Cost

If the process of a host without `CAP_SYS_NICE` is frozen, its lease is ended after about 7.3 s and not 2.8 s. That is within
`failover`, with under 3 s to spare. A host that is killed or loses its computer is replaced as soon as before, so
`quick-failover` is not touched. Behind a proxy that accepts connections for a dead host, it would take the 7.3 s too.
It took 6.8 s when the crash monitor died with the host, and a new process listened in its place but could not reach the bucket.
A lease has one more optional field.

## Attempts to break it

These were made separately from the fix.

- Each of the first three tests was seen to fail with its part of the fix taken out: the slice was 2.8 ms,
  the lease was kept for only 7 s, and the other task came after the backlog. The simulator's scenario passes
  even so. It checks the design on a model of priorities, and is no test of this code.
- The two that run in real time passed 40 times of 40 beside a compiler, and 40 of 40 on one core
  beside 24 busy loops.
- A priority counts only within a cgroup, so the guide claimed too much for the capability, and now says so. A
  host with it, in a cgroup of the lowest weight beside 16 busy loops, lost nothing in one run of 25 s.
- By reading, QEMU does not inherit the capability.

**Changed tests.** The test in `cpu.rs` only follows a new signature, and the set-up in `peers.rs` only gains a
case. The excuse in `hardware.rs` is narrower at the default ride-out, and as it was at the shortest. It now goes
by how many threads really wait, so two starvations at once add up.

That excuse was too narrow in one place, as seed 138576924703193 showed. A host whose threads waited 1.5 s
lost a lease that it was still creating, since a first version records only a term. It had no machine under that
lease. The simulator now excuses this, from the 625 ms that used to excuse any loss, but only for a first version
that has never owned a machine, on a host without priority. Such a host may be unable to rejoin while it starves.

**`scripts/test overloaded` began to fail.** The fleet of H2 stayed collapsed for minutes after its load had ended, with its
liveness threads taking most of the hosts' two cores. The stage had passed once before this fix. The cause is not proven: runs
that were made side by side tended to end alike, and a host under 200 busy loops ran on another core beside both sets of five
that did not recover.

| Change | Runs that recovered |
| --- | --- |
| none | 1 of 3 |
| the threads that serve requests are lent priority after 4 s, and not 1 s | 0 of 5 within two minutes |
| that, and the short slice only for a thread that cannot have the priority | 1 of 1 |
| only that change to the slice | 2 of 2, and then 0 of 5 within 90 s |
| that change, and a host whose timers are late takes no duty as a backup observer | 5 of 5 |

The last is what was kept. It has no test but that stage, and nobody has attacked it. It may delay a failover when a host
dies with all its observers while every other host is short of CPU. The test of the slice now gives up the capability first,
which nobody else has checked. [H2](H02-fleet-short-of-cpu-collapses.md) has since given both changes tests.

## In a fresh seed

Seed 154244264170511 of the simulator shows what is left, on `a3ad8b9a`. A host without priority shared two cores with 1,000 busy threads, and lost its lease after 7.3 s.
That is just short of the starvation that the oracle excuses. The oracle was left as it is. It was one seed of 48,000, and was not traced further. Two later seeds that failed alike had the cause below.

## A lost knock was taken for a dead holder

**Found by:** the simulator, in seeds 76788045861492 and 154832943561928.

A host without priority waited 1.5 s for each turn, and lost its lease under 3 s after its last heartbeat, where its witnesses should have waited 7 s. In the first seed a partition had
just begun. In the second the network lost 7% of its packets. A witness whose connection was not accepted within 250 ms took the holder for gone, and never knocked again.

Only a refused connection or a successor now shows that the holder is gone. `a_host_without_priority_keeps_its_lease_through_long_waits_though_it_is_cut_off`, in the simulator, failed without that.

The cost is that a host without `CAP_SYS_NICE` whose computer loses its power or its network is replaced after about 7 s, like one that is frozen, and no longer after 3 s.
`a_host_without_priority_is_still_replaced_in_time` has gained that case. A host whose process dies is replaced as soon as before, and so is any host with the capability.

## Untried

A host could refuse to join without `CAP_SYS_NICE`.

## The guests are set aside

A process that gets no CPU sends what a stopped one sends, and a stopped one must be replaced in bounded time. So the takeover cannot be prevented. But the memory was lost only
because the host killed those guests when it ran again. It now hands them over, and each becomes a checkpoint: see [superseded guests](../decisions/superseded-guests.md), which has the cost.
A machine that was asked for meanwhile still goes back, which [the limits](../../docs/limits.md#faults) say.

`a_host_without_priority_loses_no_memory_however_starved` was expected to fail until then. It used to demand that no machine go back, and now demands that each guest which was taken is kept whole.

A [separate test](../runs/breaking-superseded-guests.md) tried to break the hand-over, and found L1910, L1911, W1912 and L1913.
