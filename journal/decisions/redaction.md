# Erasing a deleted machine, and what a sleep has to write

## The problem

Every log entry holds a whole record, and an entry that changes the writer is never deleted, because it
is the fence. So a deleted machine's environment, labels, settings and checkpoint ids stayed in the bucket
for ever: in its first entry, and in one more for each takeover and release. The simulator's `collected`
check counted objects and did not look inside them. Once it searched their bytes, 9 of the first 10 seeds failed.

Whole records had a second cost. A sleep wrote every checkpoint's manifest again: 250 kB instead of
1.4 kB with 256 checkpoints.

## Erasing: options

Only the last was built. The costs of the others are counts of calls, not measurements.

| | why not |
| --- | --- |
| Keep the settings in an object of their own, which entries name | A takeover reads it after the tail, which is one more round trip. A create could write it beside the marker. Manifests and device state would still be in the fence entries. |
| Write an empty fence entry, and then an ordinary one with the state | A create and a takeover each take one more write in a row, and a crash between the two leaves a tail that says nothing. |
| Encrypt each life's records, and delete the key | The key is one more object to read. It could be read beside the tail, but `fsck` and every repair would depend on it. |
| **Overwrite the entries during collection** | |

Overwriting adds nothing to a create, a takeover or a sleep. It costs a read and a write for each entry that stays, in
the background, once. A redacted entry has under 100 bytes.

## What makes overwriting safe

The key exists at every moment, so a conditional create is refused as before. The write carries `If-Match`,
so a collector that was paused cannot bring back an entry that has been deleted since.

These readers may come to an old entry at any time, and each keeps its answer:

| reader | what it needs |
| --- | --- |
| a writer whose write had no clear answer | the nonce |
| a parent that looks whether a pin's fork was ever born | the birth. A tombstone in its place would free the pin of a deleted fork whose own forks still read the grandparent's packs. |
| a repeated create, and the search for a life's tombstone | the birth in each tombstone |
| a reader that listed the log before the delete | to know that this is not the tail. It lists again. |

A small commit's pack is its log entry, so the packs that a fork still reads have the parent's record at
their end. They are redacted too. Their chunks stay where they are, so readers notice nothing.

The first entry is redacted last, after the volume that it names has been detached. It therefore shows
whether the work is done, and a tombstone that forks keep for months costs no more to revisit than before.
The tombstone itself loses its shares and its origin once no fork needs them.

Shard snapshots hold settings too. A fleet that had shrunk to 16 hosts stopped writing them and left the last
ones for ever. Each host now lists them at every pass over the index, and rewrites or deletes those of its shards that are not what it would save.

## What may still stay

- Names, which are in the keys.
- Pages that no fork reads, in a pack of which a fork reads others.
- A write that lands after the life has been collected: a copy that the network delayed, or one from a host that was
  paused and has lost the machine. Nothing looks at that log again. `roost fsck` counts it as garbage.
- An entry that is too damaged to parse. The host logs an error.

## Checkpoints: options

| | why not |
| --- | --- |
| Each checkpoint names the entry that made it | The record still grows with their number, and a restore or the next owner reads up to 256 objects to learn which packs are in use. |
| The lists in an object of their own | Every checkpoint and fork takes a second write, before its entry. |
| **An entry names the earlier entry that has the same lists** | |

That earlier entry, the *base*, is kept and dropped like any pack, so the rule of collection is unchanged: a record
refers only to its own commit and to what the record before it was or referred to. `Writer::append` now asserts that.
In the simulator a sleep's record had 26,325 bytes with 64 checkpoints and 64 shares. It now has 527, against 314 when
the machine was new.

The log puts the two together when it reads, so nothing above it knows of bases. A record that fits the first
read of 2 KiB is still written whole. A longer one took two reads before, and takes two rounds now, because the base is
named in the entry's last bytes and is read beside the rest. Fence entries are always whole.

The price is that making or dropping a checkpoint or a share still writes both lists, and that the base
may keep one entry's pages in the bucket for longer than they are needed.

## Counts of references

A pack is deleted when its count of references reaches zero. Asserting that a count never goes below zero would not be
enough: one that is too low by one reaches zero, without a sign, while a page is still there. Reading the map before
dropping a pack would be proof, but the map of a gibibyte is 12 MB, and most sleeps drop a pack.

So a count carries the sum of the slots that it counts, and each commit works the counts out a second time from the change
in the map. A pack that fails either check is kept for good and reported. Failing the commit instead would cost the
guest its unsaved state, and would do so again at every commit if the stored count is the wrong one.
