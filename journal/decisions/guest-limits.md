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
