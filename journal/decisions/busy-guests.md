# Busy guests

## The problem

A host gave a guest 4 s, and 10 ms for each MiB of memory, to pause for a capture. After that it took the guest
for hung, killed it, and went back to saved state. A probe pauses only between requests, so one request of 12 s cost
a machine its memory and its unflushed disk at any checkpoint, fork, suspend, drain, SIGTERM or idle sleep. The
suspend answered 200 all the same.

The limit had been patched twice before, for a guest that waits for the bucket and for one that is copied slowly
([bugs.md](../bugs.md)). The cause was that a host cannot tell a hung guest from a slow one.

A second problem had the same root. The actor did one thing at a time, in order, and the queue of commits was
bounded only in entries. Concurrent checkpoints of one 256 MiB guest took a host to 9.5 GiB in 28 s, and a delete
waited 38 s behind them.

## The options

These were argued, and only the last was built.

| option | why not |
| --- | --- |
| a longer limit, or more signs of life | some guest is always slower |
| stop a probe with a signal, wherever it is | a probe's registers are not saved, so it can be saved only between requests |
| wait without limit | a call must answer in 10 s, and requests would wait at a shut door |
| abandon the capture, and leave the ending of a guest to its user | chosen |

## What was built

- **A late capture is abandoned.** A call waits until 250 ms before its deadline, and an idle sleep for 6 s. Then the
  guest is resumed, requests are let in again, and the call gets 503. It gets 502 if the attempt has already closed
  connections to a Linux guest. Once pages are being copied, only the host's own work is left, and that has no limit.
- **The actor never waits for a resume.** A task does, and holds a lock that the next capture needs.
- **`reboot` ends a hung guest,** as `suspend` used to. It commits the root disk and drops the memory in one entry.
  A guest's crash does the same, but keeps saved memory if the disk has not changed since.
- **Orders have an urgency:** delete, then reboot, then restore, then the rest. A more urgent order ends any wait for
  the guest, a start included. It is checked first, so that one which will be refused disturbs nothing. A delete or a
  reboot also cancels the commits that have not begun.
- **A SIGTERM has no limit either.** At first it had one of 45 s, because a supervisor will kill the host in the end, and
  then not even the disks would be saved. But that broke the promise that state never goes back on a SIGTERM. Now the
  host flushes a busy guest's disk every second while it waits, so a SIGKILL costs little more than the limit did. Only a
  further signal ends the guests, commits their disks and exits with 1. It takes effect once the host has logged what it is
  waiting for, and one that comes sooner is [remembered](../bugs/P30-second-signal-is-dropped.md).
- **Saves wait in the mailbox while 64 MiB of the machine's pages are queued,** or 1 GiB of the host's. A sleep or a
  flush of a machine with nothing queued never waits for other machines. All the checkpoints and forks that were
  waiting when a capture began share it.

The size of a capture is not known until it has been made, so each machine can pass these bounds by one capture,
which is at most its memory and 256 MiB of its root disk. Reserving that much ahead was rejected: a few hung guests
would hold the host's whole allowance.

In another workload, 64 clients made checkpoints of a 256 MiB probe while one more rewrote 195 MiB of its memory
without pause. The bucket took 60 MiB/s. Each build was run once, on a computer that was busy with other work.

| | the host's own memory | a delete | checkpoints answered before the delete |
| --- | --- | --- | --- |
| `ebe6d54` | past 4,000 MiB in 15 s, where the run was stopped | 502 after 9 s | 3 with 201 |
| now | at most 487 MiB in 28 s | 204 after 0.8 s | 19 with 201, and 50 with 502 |

Checkpoints that share a capture still cost one entry each, which probably explains the 502s.

## What it costs

- After a crash, a guest that had written to its root disk since its last save now boots with those writes. Before,
  it resumed older memory without them. Linux writes unasked, so it nearly always boots.
- A hung guest stays until someone reboots, restores or deletes it, and it holds up a drain for as long.

## What went wrong on the way

The first version refused a restore at once if the actor's record lacked the checkpoint. The simulator failed 6 seeds
of 300: the checkpoint had landed in the bucket, and the answer had not yet come back. Such a restore now waits for
the commits before it.
