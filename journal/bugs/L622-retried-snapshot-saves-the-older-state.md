# L622. A snapshot that was retried after a crash saved the older state

**State:** fixed

**Found by:** a separate test of the stated limits.

**Reproduction:** lost/retried-snapshot-saves-the-older-state

## How it showed

A client repeated `create_snapshot` after a crash, and never connected. After 120 s it got a snapshot that lacked its file.

## Cause

The mark that a machine went back was dropped 120 s after the first save that told of it. A loop of retries does not read its errors.

## Fix

The mark stays until `connect` or a restore, and E2B's saves fail for as long. Roost's own API has no call to accept a loss, so it still shows the mark for 120 s.

## Test

`e2bs_saves_fail_until_a_loss_is_accepted_however_long_they_are_repeated`.

## Cost

A program that waited the 120 s out must call `connect`. An owner of an earlier build still drops the mark.
