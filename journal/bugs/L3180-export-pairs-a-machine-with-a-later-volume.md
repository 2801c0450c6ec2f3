# L3180. An export paired a machine with a later state of its volume

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A sleeping machine was used between the export's reading of it and that of its volume. The export exited with 0. The imported machine had the
volume's new write, lacked a checkpoint from before that write, and booted without its memory. It befell 9 of 160 busy machines, and may be L2680.

## Cause

The export did read the machine again after its volume, but compared only its epoch and its root disk.

## Fix

It compares all that it would export. A machine whose memory was saved with the very writes that the volume has needs no second reading.

## Test

`a_machine_that_is_used_while_its_volume_is_read_is_exported_as_of_one_instant`, and
`an_export_ends_though_both_logs_never_rest_if_only_one_changes_what_is_exported`.

## Cost

More readings of a machine that is saved often. One whose saved state and whose volume both change during each of 50 readings is left out and named, as before.
