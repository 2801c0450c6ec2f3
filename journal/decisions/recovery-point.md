# One recovery point

## The problem

`disk-minute` and `linux-crash` promise that a crash takes a machine back by at most a minute before its last answer. Three clocks kept that: the age of the root disk's
oldest write, of the guest's cache, and of saved memory. Two had a variant for outages, and together they had ten thresholds, at 5, 10, 20, 20, 30, 30, 40, 52, 55 and 58 s.
[The cache's clock](cached-files.md) rested on a guess, that a guest writes a file back within 10 s, and [L1062](../bugs/L1062-unsynced-files-can-be-older.md) was the three ways in which that was wrong.

## The design

A machine has one date, before which a crash would lose nothing. Only evidence moves it, and only once that is committed: a capture, or a root disk with the start of the last finished sync.
Answers and packets leave while it is under 58 s old. Five thresholds are left, each derived from the promised minute.

| Age, s | What happens |
| --- | --- |
| 20 | The guest syncs, and a changed root disk is flushed. |
| 30 | Memory is flushed in any case, and a root disk with a write this old goes alone. |
| 40 | A flush does without staging and its rate limit. |
| 52 | Saved memory expires. |
| 58 | Answers stop. |

What a sleep saves is dated by the next wake, so a machine that has slept for hours answers at once, with no call to the bucket.

## The point must never go back

The first sketch was the later of the last capture and the last sync. That is wrong, and L1062's third case shows why. A capture has the cached files, but saved memory can be dropped *after*
an answer has relied on it: by a write to the volume, by a root disk that goes alone, by expiry, or when the guest crashes and its root disk is kept.

| Option | Outcome |
| --- | --- |
| Only a sync counts for files. | Not built. It is the simplest. But every periodic flush leaves some file in the cache, so every failover would wait for a sync and a commit. A guest whose sync hangs on some filesystem of its own would stop, though it can be saved whole. |
| Hold the volume's commit until the root disk has been synced and flushed. | Not built. Init's sync covers the volume too, so the two would wait for each other, and machines keep their old inits. |
| Store the date of the last sync with the memory, so that a quick failover need not wait. | Not built. A wall clock would decide whether an answer may leave. |
| **A capture counts only while the host alone can drop it.** | Chosen. With a volume the sync is needed too. Without one, the host drops memory only for a disk whose sync is under 58 s old, and from that decision on it answers by that disk. |

A flush first has the guest sync, and waits 2 s at most for that. So the disk that goes with saved memory is nearly as recent, and a guest that then hangs still has its disk flushed and its memory expired as usual.

## What it costs

- A guest that can neither sync nor be captured stops answering. That was rejected once, for the sake of a server that is well beside a hung init. But such answers broke the promise.
- If a guest has lived on captures alone for a minute, or was resumed unsynced and never syncs, its root disk is flushed only with its memory. Two promises meet here, and `flush-minute` gives way:
  a crash then loses at most the writes of the last 58 s before the last answer, where a disk alone could lose files of any age. If only that guest crashes, it goes back to its saved memory.
- After a crash, a resumed machine with a volume syncs and is captured before its first answer. So is a fork with a volume whose parent served a request during the fork.
- A sync covers the volume too. So a machine with a volume stops answering if its sync takes over about 35 s, as when it floods that volume over a narrow link.
- Guests with `sleep_while_waiting` now sync as well. Up to 0.4 s of CPU around a sync does not count as work.

## Long ride-outs

The assumed 10 s did not fit beside an outage of 47 s. A sync just before each flush needs no such allowance, so the longest ride-out fits, with a flush every 5 s. A host that is told `--ride-out-s 55`
flushes its probes that often too. If a flush is late all the same, the recovery point holds that machine's answers before the ride-out has ended. So no value had to be refused.

## What is still dated by the wake

A program may write a file between the start of a sleep's sync and the stop. That file is in the saved memory, and its minute counts from the wake. A sleep syncs again if a request was in the guest meanwhile, so
no client has heard of such a file before the sleep. To know that there is none, init would have to report its cache once it has parked. To assume that there is one would put a commit into every warm wake of a machine with a volume.

## One stager

Flushes, saves on a host that is short of memory, and moves each had a loop that copied memory, and looked every 100 to 250 ms whether its upload had landed. They now give one `Stager` a goal, and
wait for the queue of commits to say so. A flush's deadlines are timers. Only a flush that waits for a guest's read or for its host's backlog still looks again, since nothing announces their end.

The three rules for giving up were kept. A move stops at half as much again as the guest had changed, but a flush that did so would rest for a minute where it could have caught up. One rule was not tried.

## The oracle

In the simulator, every request that changes something now writes a file too, which only a sync puts on the disk. Its age follows saved memory through crashes. At each answer, and at each later commit,
the oracle demands that a crash would lose no file that is a minute older than the last answer. It reported files of 121 and 125 s in builds that counted a resumed cache from the resume, or dropped memory for any disk.
