# Backups

## The problem

A copier lists a bucket and then reads it, and an owner deletes a dropped pack two seconds after its
commit. So a copy of a live bucket lacks packs, and [hosts refuse it](damage.md). An operator had to
stop every host to make a backup.

## How an export gets a consistent state

| Option | |
| --- | --- |
| Have each owner make a checkpoint, copy it, and delete it | It needs the hosts, a token and write access, and pauses every guest. Volumes have no checkpoints. A run that is killed leaves checkpoints behind. Not built |
| Pin a share, as a fork does | The same, and a share that is pinned keeps a whole old state in the bucket for as long as the slowest export takes. Not built |
| Delay all deletes during an export | Every host would have to hear of it first, which is a lock. Not built |
| **Read the last entry, copy its packs, and start again if one is gone** | It writes nothing to the fleet, and adds nothing to a request or a wake |

The last could in principle go on for ever. But packs never change, so each round copies only what
was committed during the one before, and it ends once a round takes under two seconds. A machine that
writes faster than the export can copy is given up after 50 rounds, with an error. A pack that is
missing, and that the log still names afterwards, is damage and not a race.

A machine's volume is read after the machine, in the same round. The two are read in turn until one of them
has stood still ([L53](../bugs/L53-export-pairs-a-disk-with-a-later-volume.md)). The pair is then one that a crash
could have left, and the existing rule decides whether its memory may be resumed.

## Packs or chunks

A backup of chunks by their hashes would hold no garbage, and would find duplicates. It would also
need an index and packs of its own, and a second format for maps. Copying packs under their own keys
needs neither: `verify` runs on a backup as it does on a bucket, forks share their parent's packs,
and an export is incremental because a key never changes its bytes. (That proved untrue of a fleet
that has been put back: see [L3](../bugs/L03-export-overwrites-earlier-exports.md).) The price is
the garbage in those packs, which compaction keeps below the live data, and a second copy of
whatever compaction moves.

An entry's record is cut off as it is copied. Otherwise a fork's backup would hold its parent's
environment, and so would a side pack of the imported fork, which nothing redacts.

The first plan did not verify a pack again if the export before had used it. That is wrong: an entry
holds parts of the memory and of the disk, and an export leaves out memory that cannot be resumed. So
it trusts only the chunks that were verified.

## How an import stays out of sight

The first idea was to be born empty and then commit, as an image's builder does. But a host could take
such a machine over and boot its blank disk. So the packs go first, as side packs of the position where
the birth will be, and the birth names them all. Side packs any further on would make readers think that the
log had lost entries. A life's packs used to be those *after* its birth, so garbage collection would
have kept these for ever. It now counts side packs at the birth's own position too, and a test fails
without that.

Tags, the birth's nonce and the request's id are hashes of what is being imported. A rerun therefore
recognises its own packs and machines, and needs no file of its progress.

The map names packs by their numbers in the manifest, so only the manifest is rewritten.

## Limits

- An import did not restore sharing at first. [It does now](whole-restores.md).
- A backup is never pruned. That would need a lock between pruning and exporting, which an object
  store and an append-only file would each have to provide.
- A catalog is one object and is held in memory, at a few KiB for each machine.
- The model and the simulator have no importer. It makes the calls of a create, in the same order.
