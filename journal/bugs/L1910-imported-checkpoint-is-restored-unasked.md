# L1910. An imported machine was restored, unasked, to a checkpoint from its old fleet

**State:** fixed

**Found by:** a [separate test](../runs/breaking-superseded-guests.md) of superseded guests, on `7bcaa2f5`.

## How it showed

A machine with the checkpoint `superseded-2` was imported into another fleet, where it ran in epoch 2. A write was flushed, and its host was stopped for half a minute.
The machine then had two checkpoints of that id, and went back to the imported one by itself. The flushed write was gone, and no call could name the checkpoint that had it.

## Cause

An import into another fleet began the machine's epochs afresh, though some ids are made from an epoch. A restore takes the first checkpoint of its id. `unresumed-<epoch>` could be doubled in the same way.

## Fix

An imported machine begins after every epoch that one of its checkpoints is named for. An imported `superseded-<epoch>` keeps its id, and is an ordinary checkpoint: it does not expire, and the status does not name it.

## Test

`an_imported_checkpoint_of_a_superseded_guest_does_not_have_the_id_of_a_later_one`.

## Cost

None.
