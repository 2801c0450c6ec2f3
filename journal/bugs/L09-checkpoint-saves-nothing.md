# L9. A checkpoint got 201 and captured nothing

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A client deleted a checkpoint, got 502, and made it again with the same `Idempotency-Key`. The new
checkpoint had a new date and the old saved state.

## Cause

The owner took the call for a repeat, since its last record still had the checkpoint, and so made no
capture. By the time that the call's turn came, the queued delete had dropped the checkpoint.

## Fix

A call is a repeat only if the checkpoint exists and no queued commit will drop it. The check of
`Roost-If-Epoch`, which a repeat is spared, and a restore that preempts other work ask the same question.

## Tests

`a_checkpoint_whose_key_is_reused_while_its_delete_is_queued_saves_the_present` found the old disk in the
new checkpoint. The reproduction on real processes holds.

## Cost

None.

## Attempts to break it

Made separately from the fix, by reading: a third repeat behind a queued delete and a queued checkpoint, a
delete that a restore cancels, and a fork from a checkpoint whose delete is queued. Each is decided in the
log's order, and nothing was found. The reproduction on real processes holds on a later build.
