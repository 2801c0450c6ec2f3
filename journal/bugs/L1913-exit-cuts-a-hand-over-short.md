# L1913. A host that was told to exit dropped guests that were being handed over

**State:** fixed

**Found by:** a [separate test](../runs/breaking-superseded-guests.md) of superseded guests, on `7bcaa2f5`.

## How it showed

A stopped host got SIGTERM, as from an operator who restarts a sick host. It ran again, and exited 30 s later with a failure, while its guests' owners were still uploading them.

## Cause

The wait for hand-overs had a fixed length. An exit waits for any other unsaved guest for as long as that takes.

## Fix

The 30 s count from an owner's last answer. A second signal still ends the wait. It is not lengthened if the host has sleepers that it could not release, since those are kept from other hosts meanwhile.

## Test

`a_host_that_is_told_to_exit_waits_for_as_long_as_its_guest_is_being_read`.

## Cost

Such an exit takes as long as the upload.
