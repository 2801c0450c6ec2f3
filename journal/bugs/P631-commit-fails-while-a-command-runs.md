# P631. A machine with a volume could not be committed while a command ran

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** promised/commit-fails-while-a-command-runs

## How it showed

`roost image commit` said that the machine had not written its files out, as long as a `sleep` was attached.

## Cause

The commit took the mark of a capture that had let a request in for that of a guest which could not sync.

## Fix

It goes by its own checkpoint, which is made only after a sync.

## Test

`a_machine_with_a_volume_is_committed_while_a_command_runs`.

## Cost

None is known.
