# P834. A fork with a volume was refused if its memory took 25 s to upload

**State:** fixed

**Found by:** a separate test of stored data.

**Reproduction:** promised/slow-fork-with-a-volume-is-refused

## How it showed

With 128 MiB of changed memory and a bucket that took 4 MiB a second, the fork waited for the whole upload, and then got 503.

## Cause

The volume's share was committed at once, but the fork could pin it only after the memory had been uploaded. Meanwhile its owner found it unpinned, and closed it.

## Fix

The owner holds that share open until the memory has been uploaded and the fork has had time to pin it.

## Test

`a_copy_is_made_however_long_its_forks_memory_takes_to_upload`

## Cost

None.
