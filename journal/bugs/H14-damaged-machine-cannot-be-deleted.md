# H14. A damaged machine with many checkpoints could never be deleted

**State:** fixed

**Found by:** a tester of the operator's tools, on `6a99c521`.

**Attacked:** yes

## How it showed

One bit was flipped in the last entry of a machine with 20 checkpoints. `roost fsck` advised a delete, but each one got 503, and its volume stayed attached.

## Cause

The delete walks back to the last entry that can be read. That entry was kept only for its pages, and its base had rightly been
collected. The walk took that for a race with a writer, and asked for a retry.

## Fix

It uses such an entry without its base. Only the lists of checkpoints and shares are there, and the shares are made again from the pins.

## Test

`a_damaged_log_can_be_deleted_though_the_base_of_its_last_sound_entry_has_gone` failed without the fix.

## Cost

None.
