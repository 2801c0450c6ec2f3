# S1378. A cache on a filesystem without holes kept a deleted machine's pages

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

With `--cache-keep-s 60` on ramfs, a deleted machine's page was still in the cache's file after 90 s, against `cache-forgets`. On tmpfs it was gone.

## Cause

A page was erased only by punching a hole.

## Fix

If the filesystem does not support that, the host writes zeros.

## Test

`cache::a_cache_forgets_a_deleted_machine_though_its_filesystem_punches_no_holes`

## Cost

Such a filesystem gets one more write for each erased page.
