# L1350. A change was never told if its writer was superseded before it heard of the landing

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** lost/paused-host-never-tells-of-a-checkpoint

## How it showed

A host was paused while it committed checkpoints. The repeated calls got 201 from the next owners, and the webhook got nothing.

## Cause

Only the log's writer told of a change, once its write had returned. A superseded owner drops that writer.

## Fix

An event outlives its writer, and the host reads the log to settle it. Only a fence entry can have taken the entry's place, and none is ever deleted.
To have the next owner tell it was rejected, since that could tell it twice under two ids.

## Test

`a_change_is_told_if_it_landed_though_its_writer_was_superseded_before_it_heard`

## Cost

A commit that has an event, such as a sleep, copies its record once more. One that is left in doubt costs a listing and a few reads.
