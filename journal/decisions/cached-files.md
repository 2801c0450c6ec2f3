# Files that wait in a guest's cache

[The recovery point](recovery-point.md) has since replaced this rule.

## The problem

`disk-minute` was kept for blocks: no answer leaves once a write to the root disk is 55 s old. A user reads it of files. A host that slows a guest's writes to what its link carries leaves those files in the guest's
cache, where it cannot see them. That was [L121](../bugs/L121-throttled-guest-answers-past-the-minute.md), and any design that throttles has it.

## The options

| Option | Verdict |
| --- | --- |
| Start a write's clock before it waits | The guest sends only a few writes at a time, so the files behind those are still not counted. Not built. |
| Cap the cache at 8 MiB | Alone it kept 85 of 100 files, where 67 had been kept. It does nothing for an old image. |
| Sync before every flush | Exact, but a hung init would stop the machine's answers on any link, and every machine would pay. Not built. |
| Sync only a guest that is held back, and stop answering by that | Chosen, with the cap. |

## The rule

A guest that is free to write has a file on its disk within 10 s. Once a write has been held back, the guest has a backlog, and its disk is known to be complete only up to the start of that. A sync moves that time on to the
sync's own start. Ten seconds with no write held back end the backlog, so a hung init stops no answers after a burst.

Each frozen disk carries that time. No answer leaves while the last one to have landed lacks a file that may be 58 s old, and a flush falls due by that time too, if it would save any such file.

The rule is what keeps the promise. The cap only keeps the machine answering. In the simulator, at 1 MiB/s, a guest with 100 MiB in its cache stops answering until that has landed, and one with the cap writes without end and is
never refused. The cap makes unpacking 2,776 files about a fifth slower, and no slower if a sync follows.

## What we had overlooked

The 10 s matter even if nothing is held back. When the bucket refused a machine's writes, it answered until its oldest block was 55 s old, and the file could be 64 s old. A Linux machine now stops 48 s after such a write.

That would have cut the longest ride-out, of 47 s, short. So in an outage of the whole bucket the 10 s are not counted. With the default of 5 s the lease lapses long before that matters.
Since [L1061](../bugs/L1061-long-outage-lets-files-get-old.md), as much of them is counted as the ride-out leaves time for.

## What it does not cover

- A guest that writes back more slowly than 10 s though nothing holds it back, as when root has changed the kernel's settings.
- The age of the cache in memory that was saved unsynced. Those files are safe for as long as that memory can be resumed, and the new host counts them from the resume.
