# W1352. Deleted volumes were billed for ever

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** wrong/deleted-volumes-are-billed-for-ever

## How it showed

A new project had `stored_bytes`, since an earlier one of its name had made and deleted volumes.

## Cause

Usage added up every object of the project's volumes, and fence entries stay for ever. Machines and images are counted by their living records.

## Fix

A log that ends with a tombstone counts for nothing. Nor do the marks and the earlier fence entries of the others.

## Test

`a_deleted_volume_counts_for_nothing_and_nor_do_the_earlier_lives_of_its_name`

## Cost

A reading of usage reads the last entry of each volume's log, unless that host has read the same entry before.
