# W3223. fsck passed the lost pin of a deleted image

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The bucket lost the pin of one of an import's pools on another. `fsck` found nothing wrong, and deleting other machines then collected a living machine's disk.
The hidden images of builds had the same gap.

## Cause

`check_ancestors` followed only parents of the record's own kind, and was not called for images.

## Fix

It follows parents of any kind, from machines, volumes and images alike.

## Test

`a_lost_pin_of_one_of_an_imports_pools_on_another_is_reported`, `fsck_reports_the_lost_pin_of_a_builds_deleted_step`

## Cost

A few more reads for each image that is an ancestor, once in a run.
