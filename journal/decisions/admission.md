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
| Two queues (`c17f38f`) | 8.6 (49) | 14.0 (65) | 14.6 (85) | 10.0 (874) | 10.4 (1,160) |
| **One queue** | 7.9 (57) | 10.2 (47) | 15.7 (283) | 15.5 (107) | 15.1 (131) |

One queue was kept. Its price is in the middle column: close to capacity, a thaw waits behind restores.

In those runs a start kept its permit for as long as it took. But then a few boots, or cold wakes during
an outage of the bucket, would hold up every thaw for many seconds. So a Linux guest's permit expires,
and the old limit on Linux starts that are under way stays in front of the queue.

### How long a permit lasts

A thaw's permit first expired after 250 ms, so that a server which waits for something else would not
keep others from waking. But two permits a core then admit eight wakes a second for each core, however
slow the cores are, and one core carries only ten. In a run where other programs took a third of the
cores, the queue thus stopped controlling anything. At 45, 60 and 70 offered it served 18, 11 and 15 wakes
a second, against 27 at 30, and the p90 of hot wakes was about 3 s. A longer time would instead refuse
wakes on an idle host whose servers are merely slow to answer. So the permit now lasts while the guest
is using CPU, which is read five times a second, and only for a wake that is taking long.

| Wakes served a second, with that | | | | Refusals at the last rate, p50 and p99 |
| --- | --- | --- | --- | --- |
| Every guest paused; 25, 35 and 70 offered | 24.8 | 31.4 | 33.2 | 0.4 and 8 ms |
| `--paused-mib=5000`; 12, 16 and 32 offered | 12.4 | 15.3 | 21.0 | 0.5 and 466 ms |
| The same again; 20, 24 and 44 offered | 15.9 | 17.3 | 20.7 | 0.5 and 20 ms |
| Every guest paused; 30, 45 and 60 offered, with three loops spinning on its cores for the last two | 19.1 | 17.6 | 21.0 | 0.4 and 7 ms |

The second row refused 12 of 133 wakes in its first stage, just after the set-up and well below capacity.
We did not find out why. In the last row a wake cost half as much CPU again even before the loops began,
since the computer was busier.

## At a real limit on memory

`linux::shortage` puts a host in a control group, pauses two guests, and wakes more until one is refused.
It demands that both paused guests were evicted by then, that every machine still has its memory, and that
the kernel killed nothing. No such group could be made on the computer at hand, so it ran on
[an emulated one](kvm.md), under KVM.

It failed four of its first five runs, at limits of 512 and 352 MiB. The kernel killed nothing, but the host went
on admitting guests until a wake or a command hung for 9 s, with up to 130,000 pages read again for one wake. The host had counted
all page cache as available, and the pages that a guest has only read are page cache. Mapped pages now
count as used. With that and 416 MiB, three runs passed, and the emulator stopped in the fourth. The limit
changed too, so this does not show how much the fix did. Those runs still read up to 50,000 pages again for a wake,
since one start passes some 90 MiB through the page cache, and a reserve of a sixteenth was only 26 MiB.
The test now has a limit of 2 GiB, and so a reserve of 128 MiB, and takes most of the rest beforehand.
It has passed all four of its runs since.

## What is left

- Memory is checked only when a guest starts. Guests that are running can still grow past the reserve.
- The simulator's guests are probes, so it does not run the permits of thaws and sleeps.
- An overloaded host sheds requests to awake machines only beyond 400 a second for each permit, which
  emulated guests never reach. So it protects itself from Linux wakes, and not from busy Linux guests.
