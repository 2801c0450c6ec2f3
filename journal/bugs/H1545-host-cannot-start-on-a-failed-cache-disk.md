# H1545. A host whose cache disk had failed exited at a reload, and could not start again

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/reload-with-a-failed-cache-disk-ends-the-host

## How it showed

The cache's disk became read-only, and the host served on. At the next restart in place it exited with 1, as it did at every later start.

## Cause

A running cache does without its file, but opening one failed if no file could be made.

## Fix

The host logs an error, and starts with the cache in memory. It uses the disk once that takes a file.

## Test

`a_cache_opens_on_a_disk_that_takes_no_file_and_uses_it_once_it_does` failed without the fix.

## Cost

A `--cache` that the host may not write no longer stops its start. The log and `roost doctor` tell of it.
