# P569. An outage of the bucket failed the build of a host that lived

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** promised/outage-fails-a-living-hosts-build

## How it showed

After 23 s without the bucket, a build failed, and said that its host had stopped.

## Cause

A reader went by the age of a record that nobody could write.

## Fix

[Silence counts only while the bucket works](../decisions/image-builds.md#a-dead-host), unless the builder's lease has ended. A build repeats its own calls to the bucket too.

## Test

`no_outage_and_no_prune_fails_the_build_of_a_host_that_lives`.

## Cost

If a dead builder is not known to have lost a lease, its build fails 14 s after it is first read.
