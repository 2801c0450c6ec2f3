# H1043. `roost bucket` stayed full once its own data had filled its disk

**State:** fixed

**Found by:** a separate test on a disk of 200 MiB.

## How it showed

Once the disk was full, no delete gave any space back.

## Cause

A delete appends a record, and a compaction copies what is live before it removes a segment. Both need free space.

## Fix

An object is refused if it would leave too little for one compaction. Those under 4 KiB are refused last, so that a fleet can still renew its leases and write tombstones.
A disk that another program or an earlier build has filled still needs some room made on it.

## Test

`a_disk_that_the_bucket_has_filled_has_room_again_after_deletes`.

## Cost

Up to 41 MiB of the disk stays unused, and each write asks the file system how much is free.
