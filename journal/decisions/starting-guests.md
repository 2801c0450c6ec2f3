# Starting guests

## The problem

Every wake starts a process, so the start is on the path that matters most. The `roost` binary must need no
file beside it. A guest must inherit no secret and no descriptor, and must die with its host. And 400 hosts
with 18,000 guests must fit in 32,768 process ids, so a host cannot spend a thread on each guest.

## Options

Time from asking for a guest to its first message, with its memory mapped and registered. CPU is everyone's,
through to the exit. A small C program drove each option 1,000 times, in three rounds, on a shared 32-core
virtual machine that was very busy (load about 70). In µs:

| option | median | CPU |
| --- | --- | --- |
| run `roost` again for each guest (start and exit only) | 1495, 1727, 1488 | 1565, 1725, 1594 |
| run a tiny static program for each guest | 786, 796, 845 | 888, 884, 958 |
| fork from a zygote that is `roost` run again | 249, 155, 131 | 367, 280, 272 |
| **fork from a tiny static zygote** | 186, 84, 101 | 264, 191, 181 |

Forking the host itself was never an option: it has threads, secrets and a large heap.

The first version forked from `roost` itself. By this table a tiny zygote would save only 90 µs, and I thought that it could
have no standard library. But the table is of one guest after another, with warm caches. In a fleet at 10× the guests' CPU for
a wake was 2.81, 3.04 and 2.97 ms, and with a static program of 1.3 MB it was 2.34, 2.36 and 2.30. That has 12 mappings and 16 written
pages, where `roost` has 37 and 250, and a guest takes 55 fewer faults. The wait did not change, since guests are forked ahead of need.

So `roost-probe` is a program of its own, with the standard library and the same crates as before. The guest crate's build script runs
cargo for it, and the host runs it from a sealed file in memory. The price:

- A second build inside the first: about a minute of CPU, once for all profiles. A clean release build on 32 cores took 80 and 86 s with it,
  and 97 before.
- It needs a static C library. Without one the build warns, and links it dynamically.
- A host cannot start where `vm.memfd_noexec` is 2, and says so.
- Its address is fixed. Probes are no isolation boundary, and forks of one zygote always shared theirs.

In the first version, a guest that had answered one request had 44 KiB of its own and 68 KiB of page tables, before its machine's
pages. It has one thread. Its host holds four descriptors for it, and one for each further connection.

## Guests are the host's children

The zygote forks with `CLONE_PARENT`. So the host reaps its guests and is charged for their CPU time, and a
zygote that is killed takes no machine with it. One that is dead, or silent for 3 s, is replaced.

Guests ask the kernel to kill them when their parent dies. A closed socket is not enough: with the request
taken out, a stopped guest outlived its host and the test failed. But "parent" there means the *thread*. So one
thread in the host starts the zygote, and lives until the last guest has gone. It also reaps the guests of
starts that were dropped.

Guests are in a process group of their own, so Ctrl-C reaches the host, which then saves them.

## Few hand-offs

A start is one message to the zygote, one from the new guest and one to it. The guest's message carries its
userfaultfd and its first connection, so the first request follows the launch with no round trip between.
A request that touches only memory costs the guest three system calls, and about 60 µs there and back.

The probe parses HTTP with `httparse` in a plain epoll loop. A server library would bring a runtime that each
wake must start; that was not measured. A profile did show each guest asking the processor for its features,
which traps in a virtual machine: 0.7% of all samples. The zygote now does it once. The gain was within the noise.

The probe does not stop while a volume write becomes durable. It holds that answer, and any answer that read the
volume, and goes on serving. Writers that arrive meanwhile share the next sync.

## Left for later

This was done later, and the guess below was wrong: see [warm-wakes.md](warm-wakes.md).

Guests are started on demand. A new guest maps the largest memory that any machine may have, and is told its
machine last. So starting them ahead of need means keeping a few of what `Nursery::hatch` returns. By the table
that would save 0.2 ms at most, and only for wakes with small working sets. The large mapping has a price:
`ulimit -v` and strict overcommit forbid it. The host says so when it starts.
