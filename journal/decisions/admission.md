# Admission control in one module

## The problem

An owner decided in five places whether to take work on: the queue of wakes, a set of sleeps that
were not yet in the bucket, a count of queued bytes, a limit on takeovers, and the request gate.
Commits that waited for the bucket were also counted by two reference counts in the log writer and
by a counter of sleeps in the machine's status. Each had its own guard, dropped at its own moment.

## The options

These were compared by reading. Nothing was measured, because no limit was meant to change.

| Option | Outcome |
| --- | --- |
| One queue for all work | Rejected. Wakes wait for CPU, and commits hold memory. With one queue a slow bucket would delay warm wakes, which need no bucket. |
| One queue for each scarce thing | Chosen. `wake_queue` guards CPU, `commit_queue` guards memory, and the bucket's limiter admits takeovers. |

A commit is now counted once, when it is queued, and uncounted once, before its caller is answered.

## Linux guests under too much load

Linux guests' starts joined the queue of wakes with [the paused tier](paused.md), but a thaw went round
it, since the thaw itself takes 4 ms. That was the wrong thing to count. An emulated guest then needs
about 55 ms of CPU for its answer, and the host 35 ms for the capture at its next sleep. So a host with
too many hot wakes had an empty queue, refused nothing, and served everything seconds late.

Now a thaw and an idle sleep take a permit too, and a wake keeps its permit until its first answer.

```sh
roost-test bench --guest linux --cores 3 --machines 120 --parents 2 --age-wakes 1 --load 32 \
    --host-arg=--paused-mib=9000 --timeout-s 0 --warm-up-s 4 --seconds 10 --only-wakes-per-s RATE
```

Each row is one run, with the rates as its stages. It had three cores to itself, on a computer whose
other cores were busy. No answer was wrong. Three cores carry about 30 hot wakes a second.

| Wakes served a second, with every guest paused | 20 offered | 30 | 45 | 60 | Refusals at 60, p50 and p99 |
| --- | --- | --- | --- | --- | --- |
| Thaws and sleeps do not queue | 19 | 13 | 11 | 5 | None. The load's machines no longer went to sleep. |
| They queue | 19 | 24 | 29 | 26 | 1.0 and 24 ms |

### One queue or two

The first design gave thaws and sleeps a queue of their own, so that they would never wait behind a boot.
With `--paused-mib=5000`, where about a quarter of the wakes are restores, it failed: each queue admitted
enough to fill the cores, and the restores, which cost five times as much, starved the sleeps.

| Wakes served a second (a hot wake's p50, ms) | 8 offered | 12 | 16 | 24 | 32 |
| --- | --- | --- | --- | --- | --- |
| Two queues | 8.6 (49) | 14.0 (65) | 14.6 (85) | 10.0 (874) | 10.4 (1,160) |
| **One queue** | 7.9 (57) | 10.2 (47) | 15.7 (283) | 15.5 (107) | 15.1 (131) |

One queue was kept. Its price is in the middle column: close to capacity, a thaw waits behind restores.

In those runs a start kept its permit for as long as it took. But then a few boots, or cold wakes during
an outage of the bucket, would hold up every thaw for many seconds. So a Linux guest's permit expires,
and the old limit on Linux starts that are under way stays in front of the queue.

## What is left

- The simulator's guests are probes, so it does not run the permits of thaws and sleeps.
- An overloaded host sheds requests to awake machines only beyond 400 a second for each permit, which
  emulated guests never reach. So it protects itself from Linux wakes, and not from busy Linux guests.
