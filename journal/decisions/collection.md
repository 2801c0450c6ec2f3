# Collection, forks and the index

## The problem

Every sleep leaves an object behind, and deleted machines must give their space back. No host may
lock the fleet or lead it, and any host may be paused in the middle of deciding to delete something.

## A machine's own packs

A record refers only to its own commit's packs and to those of the record before it. So "this pack is
dropped" is a fact that never stops being true, and a delete may land as late as it likes. The owner
deletes what each commit drops, two seconds later and in batches. What a crash leaves is swept by the
next owner, from the listing that it needs anyway to find the tail.

## Forks

A fork reads its parent's packs, and outlives it. Options:

| | why not |
| --- | --- |
| mark and sweep over the whole bucket | 180,000 reads a pass, and a fork made during the pass needs a lock or a clock |
| copy on fork | 1,000 forks of 256 MiB must add under 1% each |
| a list of children in the parent's record | the record is written at every sleep; with 45,000 forks it is megabytes, and making them is quadratic |
| **a share in the parent's record, and one empty pin object for each fork** | |

The parent's record grows with the number of *moments* that were forked, not of forks. The race between
forking and letting go is settled like Dekker's: the fork pins and then checks that the share is open;
the parent closes it and then lists the pins.

A first design, on paper, did without "closed", with the parent's actor counting forks in flight. That fails
when the child's host is paused past the parent's patience: nothing in memory can stand for a write
that may still land.

A fork of a fork pins only its own parent, which keeps its pin for as long as any share of its needs
the grandparent. The cost is that a share is kept whole while a fork reads any of it.
That once held for every ancestor of a chain, which was [a bug](../bugs/P19-chain-of-forks-keeps-its-ancestors.md).

## The index

Three needs turned out to be one: finding a machine whose host died before telling anyone, rebuilding
the replica after a wipe, and finding graves to clear. Listing the logs would do, but would meet every
name that was ever deleted, on every pass. So a marker is written before each birth and removed when
the grave is clear. Any marker that the replica does not explain gets a look. That makes a create two
writes in a row instead of one. Hosts divide the index by hashing its 256 shards.

## Volumes

A volume's record names a holder, and the volume is attached exactly while that machine lives. So a
delete is one write, and there is no detach that could be lost. A reservation whose machine was never
born is cleared by putting a grave where the birth would go.
