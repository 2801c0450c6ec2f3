# P679. A backup could not be in another region

**State:** fixed

**Found by:** a separate test of outside specifications.

**Reproduction:** promised/backup-cannot-be-in-another-region

## How it showed

With either value of `AWS_REGION`, one of the two buckets refused the signature.

## Cause

Both were signed for the one region.

## Fix

`--backup-region` gives the backup's, and the refusal names that flag.

## Test

`a_backup_can_be_in_another_region_than_its_fleet`, an end-to-end test.

## Cost

None.
