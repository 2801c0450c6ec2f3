# L38. `roost fsck` advised restoring a damaged checkpoint, and that restore destroyed a healthy machine

**State:** fixed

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

## A flipped bit

**Found by:** a tester of the fix

A restore did not read the packs, so it got 200 for a checkpoint with a flipped bit, and replaced a state that was whole.

A restore now reads its checkpoint back from the bucket, and checks each chunk against its hash, before the owner sees the call
(`crates/core/chunks/src/read_back.rs`). The guest runs on meanwhile, and a reboot or a delete does not wait. An orphan is checked before it is taken.

- Only a missing pack or a wrong hash is damage. A bucket that does not answer gives a retryable error.
- The reading is a task of its own. The call goes on for as long as bytes arrive, and a client that gives up and calls again within 30 s joins the same task.
  A check that has passed is not used for a later restore.
- Restores of one checkpoint that come together share one check, and one that names another epoch gets none from the owner. Before, each listed the bucket, so that
  a tenant could swamp it with restores that were then refused.
- It holds a part of the map at a time, and a host has at most 64 MiB in flight. It begins with one read of 1 MiB. A first attempt began with eight of 2 MiB,
  which timed out behind one another on a link of 3 MiB/s, so that no restore got through.
- It leaves out the pages of the root disk that are an image's, if the machine still uses them. If one of those is damaged, so is the state that is replaced.

To keep the replaced state instead would have needed a place for it in the record, and a call to go back to it.

`a_checkpoint_with_a_flipped_bit_is_not_restored` failed without the fix, and the tester's script now holds.
`a_restore_goes_on_while_its_checkpoint_is_being_read_and_no_longer` covers a slow bucket and a silent one, and
`it_finds_the_damage_that_a_verification_finds_and_no_other` a large map. The simulator now counts a read of the checkpoint's packs as a restore's progress.

The cost is that a restore takes as long as reading its checkpoint. From a local bucket, a probe's checkpoint of 512 MiB took 1.4 s in a debug build, where it had taken 0.04 s.
One of 64 MiB took 23 s at 3 MiB/s, and the lease held. A restore that fails after its first 4 s, for any reason but damage, may get 502 though it had no effect.
Like any call, it is given up after 15 minutes, and has to be made again.
