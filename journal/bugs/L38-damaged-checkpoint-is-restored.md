# L38. `roost fsck` advised restoring a damaged checkpoint, and that restore destroyed a healthy machine

**State:** partly fixed

**Found by:** a tester of the operator's tools, on `821b80c3`.

## How it showed

The bucket lost a pack that only a machine's last checkpoint needed. `roost fsck` named that very checkpoint as one with no problem. Its restore got 200 and
dropped the machine's whole state, and every read of the disk then failed.

## Cause

`roost fsck` always named the last checkpoint, and a restore checked none of a checkpoint's packs.

## Fix

`roost fsck` names the last checkpoint that it found whole. For a damaged one it advises deleting that checkpoint, and no restore. A restore first lists the
logs that its checkpoint's packs are in, and gets 503 `damaged`, with no effect, if one is missing (`crates/core/node/src/machine/restorable.rs`).

## Tests

`a_checkpoint_that_has_lost_a_pack_is_neither_advised_nor_restored` failed without the fix.

## Cost

A restore takes one more listing for each log that it reads: the machine's, its ancestors' and its image's.

## Attempts to break it

**Found by:** a tester of the fix

The first fix looked only at the machine's own log, and not at all if the restore had cut a suspend or a wake short. The check now comes before the owner sees
the call: `nor_is_one_that_has_lost_an_ancestors_pack_whatever_else_its_machine_is_doing`. That fix also refused a restore for lost memory that a write to the volume
had made useless: `one_that_has_lost_only_memory_which_would_not_be_resumed_is_restored`. The tester's scripts showed both on the first fix.

## What is left

A restore does not read the packs, so it does not notice a flipped bit. `roost fsck` does. To read them first would make every restore of a Linux machine take as long
as a copy of it, image and all, and a restore is the way out of a hang. To keep the replaced state until the restored one has been read needs a place for it in the
record. Neither was built. `known_bug_a_checkpoint_with_a_flipped_bit_is_not_restored` shows it.
