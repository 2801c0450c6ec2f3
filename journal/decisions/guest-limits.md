# Keeping a Linux guest reachable

## The problem

In a guest of 256 MiB, sixty small Pythons left the machine `running`, and no command could be started in it. A suspend
saved that state and a fork copied it. Filling `/dev/shm`, `/run` and `/dev` was worse: each could take half the memory,
so the kernel killed the agent again and again and then panicked.

A guest has no swap. The kernel therefore makes room by dropping programs' code from the page cache, the agent's too, and
kills nothing while it can still drop a page.

## What was chosen

All figures are from emulated guests, on a computer that was busy with other work.

- **One memory limit for all commands,** below what the guest really has. The agent's code is locked in memory, and its
  `oom_score_adj` is -999. With -1000 the kernel would panic rather than kill an agent that had itself grown too large.
- **A cgroup for each command,** with its own limit on processes and an equal share of the processor. With one cgroup for all,
  a fork bomb would leave no process for the command that is meant to end it. Beside a fork bomb of 240 processes, a new
  command took 130 to 320 ms.
- **Init kills before the kernel would.** It waits on `memory.events`, so an idle guest has no timer. When the commands are at
  their limit with less than a twelfth of it left for the page cache, it kills the largest processes of the largest command.
  The kernel would choose the largest process of all, and in the test that is the server which should survive. While sixty
  Pythons started, a new command took 120 to 380 ms. During `make -j` on 100 C files it took 170 ms to 1.5 s, since the
  compiler needs more page cache than is left. No test runs a compiler, because the base image has none.

These were weighed and not built:

| option | what is wrong with it |
| --- | --- |
| `systemd-oomd`, `earlyoom` | an imported image has neither, and both poll, which changes an idle guest's memory |
| pressure stall information | it is switched off in the guest's kernel, and costs something at every switch of task |
| swap, or zram | it delays the same end, and swap would be uploaded at every sleep |
| a memory cgroup for each command | the page cache outlives a command, and keeps its cgroup from being freed |

## What was guessed wrong

The first limit was `MemAvailable` at boot less 12 MiB, or 179 MiB. The commands never reached it: the whole guest ran
out first, because that figure counts 11 MiB of code that is locked later, and caches that the kernel cannot drop. Init
was then woken only by the kernel's own kills. The Pythons had not all started after 90 s, and a new command took up to
2.3 s. With 165 MiB they were done in about 30 s.

Init first sent SIGKILL and no more. Among sixty busy processes a victim did not run for a while, so it was chosen again:
66 signals ended 40 processes. Init now frees its memory with `process_mrelease`.

## Memory that the kernel holds for sockets

A command that opened loopback connections without end, and filled them, made a guest unreachable for 45 to 110 s, until
the kernel's own killer acted. Its process stayed small, because the memory was in sockets and their buffers. Init's
killer had two blind spots. It counted all of `slab_reclaimable` as memory to spare, though that includes the inode and
the directory entry of every open socket. And it sized a process by its own pages, so it found nobody worth killing.

Init now subtracts 1 KiB from the reclaimable slab for each open file. It also divides the commands' socket and kernel
memory among the processes whose tables of descriptors have grown past 256, in proportion to those tables. After killing
such a process it waits for the exit, since the buffers are freed only then. The test's command used not to end before
the test's timeout. The whole test now takes 13 s, and the server beside that command survives. The two changes were not
measured apart.

The division is an estimate. A server with thousands of idle connections is blamed for part of another command's
buffers, and a process that fills memory through fewer than 256 descriptors is left to the kernel's killer.

The first guess was that the guest-wide `tcp_mem` starved the agent's sockets. It is unchanged. These were weighed and
not built:

| option | what is wrong with it |
| --- | --- |
| raising `tcp_mem`, so that only the cgroup limits buffers | a server with many slow clients would be killed, where now it is slowed |
| matching `/proc/net/tcp` against each process's descriptors | it is exact, but takes a system call for each of tens of thousands of sockets, when memory is shortest |

With the change, commands that filled TCP connections, Unix sockets and pipes were killed by init after 11, 4 and 4 s. No
other command took more than 340 ms meanwhile, and the kernel killed nothing. These are single runs.
