# Flushing memory

## The problem

Memory is resumed only with the very disks that it was saved with. A running Linux machine writes to
its root disk unasked, and the host flushed that disk alone, which voided the saved memory. So every
running machine booted after a crash, and lost its servers and its build. On three hosts with 20
machines each, the requests for a lost host's machines waited 14.4 s at the median, and 22.5 s at p99.

## The design

**A flush is a capture.** It uses the path of a checkpoint, and keeps no checkpoint. A probe's flush
is as before, since the interface says that a probe boots after a flush and a crash.

**Only a parked guest is saved.** A sleep saves a guest that has not parked, since the other choice is
to lose it. But a flushed guest runs on and hands out random numbers, and its copy must not draw the
same ones. So if it has not parked, the root disk goes alone.

**Quick requests finish first.** A request that is in the saved memory is served again after a crash.
So the gate closes, and the flush waits for each request inside until that is 250 ms old. Waiting
for all of them for a fixed time was the first plan. It would have cost the whole 250 ms at every
flush of a machine with a command attached, since that is a request too.

**Much memory is staged.** A machine's log has one writer, so an entry with a gibibyte of memory would
hold the root disk's flush up, and at 55 s the machine would stop answering.

| Option | Outcome |
| --- | --- |
| One entry, however large | Not built, for that reason. |
| Give up on any guest that has changed more than a limit | Not built. A server that once loads a large heap would never be saved again until it slept. |
| Upload steps into the saved memory's own manifest | Not built. It voids memory whose disks have not changed, against the interface. |
| **Upload steps of 64 MiB into a manifest of their own** | Chosen. The record keeps both until the capture. |

Steps are limited to 16 MiB a second, with a burst of 256 MiB. A guest that has had more staged than
it has memory is left alone for a minute. The root disk goes alone at 30 s, which leaves its commit
25 s, where a probe's has 31 to 35.

**The pause reads every private page,** because the host has [no record of which were written](paused.md#what-a-frozen-qemu-saves-and-keeps).
Four threads share that. A guest with over 256 MiB of such pages is rid of them after a flush, as a
frozen one is, so that the next pause reads only what has been written since.

## Measured, against the disk alone

`scripts/bench-flushes 130 OTHER` runs both builds at the same time, on eight cores that nothing else
used, with emulated guests of 256 MiB and S3's delays. The disk alone is the design that `201ecbf`
replaced, as it stood on `50f4001`. Each cell has two runs of 130 s. Every answer was checked.

| | The disk alone | **With memory** |
| --- | --- | --- |
| **gcc, without a break:** ms for each file | 3,614, 3,618 | 3,620, 3,605 |
| Its pauses, and the mean ms of one | none | 5 of 61, 5 of 66 |
| MiB uploaded | 0.2, 0.2 | 51, 51 |
| The host's CPU, s | 1.5, 3.6 | 2.4, 4.1 |
| **Python with a heap of 100 MiB, 20 requests a second:** p50, ms | 5.2, 5.1 | 4.9, 4.9 |
| p99, ms | 17.3, 19.4 | 13.9, 17.0 |
| p99.9, ms | 1,011, 70 | 185, 232 |
| Its pauses, and the mean ms of one | none | 5 of 38, 5 of 35 |
| MiB uploaded, with the heap's first 100 | 0.1, 0.1 | 181, 181 |
| The host's CPU, s | 2.7, 2.6 | 4.4, 4.4 |
| From `kill -9` of its host to an answer, s | 5.0, 5.2, after a boot | 1.1, 1.1, resumed |
| Requests whose effect was lost, of 2,601 | all, all | 268, 318 |

The pauses are a quarter of a percent of the time, so neither the compile nor p99 shows them. p99.9 is
the third slowest request, and is too noisy to judge by. An earlier run with memory, on a computer
with a load average of 60, had a p99 of 54 ms and a p99.9 of 525. **The real price is in the bucket:**
0.4 to 0.6 MiB a second for each machine that is busy, and a write every 30 s even for one that is
only kept awake. Under KVM a compile would change memory many times faster, and that was not measured.

**A heap of 600 MiB** (`HEAP_MIB=600`) was run three times at a load average near 100. It took 11 steps of
staging, and the root disk went alone once meanwhile. The pause that shed the copies took 0.8 to 1.1 s, and
later ones under 0.25 s. The machine was resumed 4.0 and 7.1 s after its host was killed. But p99 was 2.0
and 5.2 s, and the first run ended with a 502 that we did not explain. The guest was near its limit, with a
p50 of 26 and 34 ms, and no run without flushes was made beside these. So both designs were then run once
for 90 s on cores of their own. With memory p99 was 40 ms against 29, and p99.9 was 494 against 40. The two
pauses took 434 ms together. The failover took 3.7 s, against 10.7 with a boot.

## What went wrong

- A flush that a client asked for dropped what it had copied if that was over its limit, and counted
  it as staged. So a guest with 280 MiB of changes was never saved for as long as it was flushed often.
  The test with a large heap hung on this. Such a flush now queues the staged pages behind the disk.
- A test expected a boot after a flush and a crash. It now reboots the machine, to see the disk alone.

## Boots that are still needed

A machine whose volume has changed must boot. Until the kernel looks for its disks, a boot is the same
for every machine of one kernel and one kind of hardware.

| Where to keep a snapshot of that | Outcome |
| --- | --- |
| In the image, beside the kernel | Not built. It would serve one size of machine and one platform, and take tens of MiB of every root disk. It would help a host's first boot, which the other does not. |
| **In the host's memory, from its own first boot** | Chosen. It serves any size, changes no stored format, and can always be resumed where it is. |

The RAM disk waits for a line on the console before it loads the disks' driver, so one snapshot serves
disks of any size. Init now gets its seed, its clock and its name before it runs any program. Otherwise
two volumes could be made with one UUID. `/etc/rc.local` used to start before the name was set.

`KINDS=boots scripts/bench-flushes 0 OTHER` boots a machine with a volume seven times. The two builds ran
side by side, once on eight cores of their own and once among other programs, at a load average of 90.
The older is the first build that flushed memory. It also lacks some later work on faults, so the fairer
yardstick may be the newer one's own first boot, although that also formats the volume and reads the bucket.

| Seconds | From the kernel | **From the snapshot** | The boot that takes the snapshot |
| --- | --- | --- | --- |
| Own cores: until `wake` answers | 3.5 to 4.9 | 1.6 to 2.0 | 4.8, against 7.4 |
| Until Python has started too | 5.9 to 7.1 | 4.3 to 4.7 | 7.3, against 9.9 |
| Shared cores: until `wake` answers | 4.2 to 7.4 | 1.7 to 3.9 | 7.0, against 10.5 |
| Until Python has started too | 7.6 to 13.8 | 4.5 to 8.2 | 9.4, against 14.7 |

What is left is mostly the machine's own programs, under emulation.

## The service

It is in the machine's profile, which only its owner and its log hold. In the settings it would have been
simpler, but those are gossiped to every host in rows that must fit a datagram. A file on the root disk
would have needed a wake to set it, and a flush to keep it. The host tells init by a datagram, and saves
with the guest what it has told it, so an ordinary wake sends nothing.

Init supervises it, and not the agent, because an agent that is restarted forgets its commands.

## In the trials

The checker used to excuse every boot of a Linux machine, and its clients made no checkpoints or forks.
It now demands what `linux-crash` promises, unless a fault may have hindered the flush.

These runs had debug builds and fresh seeds, and shared 24 cores with other programs, at load averages
of 60 to 130. The first six short runs and the first two full ones were before boots had a snapshot.

| Runs | Every promise held | Only `failover` broke | Seconds |
| --- | --- | --- | --- |
| 28 short ones, as in CI: 4 Linux machines and their forks, 3 faults | 20 | 8 | 80 to 132, and once 215 |
| 4 full ones: 8 machines, 12 faults | 2 | 2, one of them after the correction below | 209 to 338 |

`linux-crash` was put to the test 63 times, and held. **`failover` is still missed on a computer that
busy.** The late machines were all Linux ones, and nearly all had a volume and had to boot. Those that we
looked at answered 11 to 17 s after their host's death. Seeds 3983376393 and 135542752 are the full runs.

**In the second of those the trial was wrong too.** It charged probes with `back-only-on-crash`. The
fault `pause-and-kill-children` had killed their guests, and was recorded only as a pause. That excuses
nothing if the host keeps its machines, as it did here because the bucket was stopped meanwhile. The
fault now records the kill. With that line added, the same history breaks only `failover`.

## What is not done

- Nothing here has been measured under KVM, nor with a heap of more than 600 MiB.
- A flush asks admission control for no permit, though its capture costs as much as a sleep's.
- Memory that is late does not stop a machine's answers, as a late root disk does.
- A machine has one service, and the API does not say whether that is running.
