# P10. A backup with keys of its own could be only in us-east-1

**State:** fixed

**Found by:** a tester of the operator's tools, on `6a99c521`.

**Attacked:** by reading

## How it showed

With `ROOST_BACKUP_ACCESS_KEY_ID` set, calls on the backup were signed for us-east-1, whatever `AWS_REGION` said. S3 refuses those in any other region.

## Cause

A client with given keys took nothing from the environment.

## Fix

It takes the region. So a backup is in the same region as the fleet's bucket, or in a store that ignores regions.

## Test

`calls_on_a_backup_with_keys_of_its_own_are_signed_for_the_region` failed without the fix.

## Cost

None.
