# L3480. A superseded guest with a volume seldom keeps its memory

**State:** open

**Harm:** low

**Found by:** [a separate test](../runs/breaking-superseded-guests.md) of the hand-over of superseded guests.

## Cause

Memory can be resumed only with the very volume that it was saved with. A Linux guest that boots on the new owner mounts its volume, which is a write.
And the old guest's own last writes to the volume cannot be committed once that has been taken, so it ends at its next flush.

## What was tried

These were weighed, and none was built.

| Option | What stands in its way |
| --- | --- |
| Keep the returning guest stopped before it writes | Its kernel has usually written to the volume already, since its last commit or as soon as it runs again. Its host learns of the takeover only later. |
| Acknowledge its flushes and drop them, so that it lives to sync its root disk | That disk would then have files which were written after a flush that the volume lacks, which no power cut can cause. The memory would still be lost. |
| Hand the volume's pages over too | This helps only while the new owner has not written. Otherwise the checkpoint needs a volume of its own, and no checkpoint has one. |

## Known issue

If a machine with a volume is taken from a host that then returns, the checkpoint `superseded-<epoch>` seldom has its memory, and its root disk then lacks what the guest had not synced.
`known_bug_a_guest_with_uncommitted_writes_to_its_volume_is_handed_over_with_its_memory` shows it.
