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
| A capture counts while the host alone can drop it. | Built first, and [narrowed since](#no-capture-stands-in-for-a-sync). With a volume the sync is needed too. Without one, the host drops memory only for a disk whose sync is under 58 s old, and from that decision on it answers by that disk. |

A flush first has the guest sync, and waits 2 s at most for that. So the disk that goes with saved memory is nearly as recent, and a guest that then hangs still has its disk flushed and its memory expired as usual.

## No capture stands in for a sync

At first a guest that could not sync went on answering for as long as it could be captured. That cost `disk-flushed` and `flush-minute` an exception each, and had to: the old files were
only in the saved memory, the last writes only on the disk, and no state had both when the guest died or its disk was late. So the three promises hold together only if the disk that the host holds
is itself recent at every answer. That is now required, and both exceptions are gone. A capture still stands in for the *commit* of that disk, so a failover without a volume waits for none.

| Option | Outcome |
| --- | --- |
| Let the disk go, and keep the memory as a checkpoint. | Not built. The machine would lack files of any age, which breaks `disk-minute`. |
| Hold answers only while the disk has a write that no capture has. | Not built. No client could see a loss, but a background job's synced writes would still go back. |
| **Require the sync, and keep other filesystems from holding it up.** | Chosen. After 2 s the host asks init for the root disk alone, so a hung network mount or a flooded volume stops no answer. |

A guest that is resumed with cached files and dies before its first sync goes back to its memory. It has answered nothing, so that is a start that has failed, as in `51536816`.

## What it costs

- A guest that cannot sync its root disk stops answering. That was rejected once, for the sake of a server that is well beside a hung init. But such answers broke the promise.
- With an init from before format 7, any filesystem that hangs the sync does that too.
- A guest that is resumed with cached files syncs before its first answer. With a volume it is then captured too, if the sync wrote anything.
- Guests with `sleep_while_waiting` now sync as well. Up to 0.4 s of CPU around a sync does not count as work.

## Long ride-outs

The assumed 10 s did not fit beside an outage of 47 s. A sync just before each flush needs no such allowance, so the longest ride-out fits, with a flush every 5 s. A host that is told `--ride-out-s 55`
flushes its probes that often too. If a flush is late all the same, the recovery point holds that machine's answers before the ride-out has ended. So no value had to be refused.

An outage and a slow flush share the one minute, and did in `51536816` too. The only way to answer longer is to give memory up before it is late: after 10 s with the longest ride-out.
A crash would then boot machines that `linux-crash` promises to resume, so that was not built. Held answers cost only time. The promises list this among the facts that limit any system.

## An empty cache

A program may write a file between the start of a sleep's sync and the stop ([L1893](../bugs/L1893-files-of-the-last-instant-before-a-sleep.md)).

| Option | Outcome |
| --- | --- |
| Assume that there is such a file. | It is the fallback. By itself it would put a sync into every wake, and often a commit if there is a volume. |
| Freeze the commands at every sleep, in one call that syncs and parks. | Not built. The freezer wakes every thread twice, once on the path of the wake, and fails `epoll_wait` with `EINTR`. And the gate would be shut for the sync. |
| Freeze the filesystem. | Not built. Its thaw writes the superblock, so every wake would change the disk. |
| Read the kernel's count of dirty pages once parked. | Not built. Each processor keeps a part of that count to itself, and a new empty file is only in the journal. |
| **Compare the cgroups' CPU time at the start of the sync and once parked.** | Chosen. It is exact, and the answer is a word in the mailbox, so it costs no call. Only a guest whose programs ran through two syncs is frozen. |

A process that root has moved into the top cgroup is not seen. Init is there, and Linux keeps no exact time for that cgroup's own tasks.

## One stager

Flushes, saves on a host that is short of memory, and moves each had a loop that copied memory, and looked every 100 to 250 ms whether its upload had landed. They now give one `Stager` a goal, and
wait for the queue of commits to say so. A flush's deadlines are timers. Only a flush that waits for a guest's read or for its host's backlog still looks again, since nothing announces their end.

The three rules for giving up were kept. A move stops at half as much again as the guest had changed, but a flush that did so would rest for a minute where it could have caught up. One rule was not tried.

## The oracle

In the simulator, every request that changes something now writes a file too, which only a sync puts on the disk. Its age follows saved memory through crashes. At each answer, and at each later commit,
the oracle demands that a crash would lose no file that is a minute older than the last answer. It reported files of 121 and 125 s in builds that counted a resumed cache from the resume, or dropped memory for any disk.
