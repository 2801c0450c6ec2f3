# P626. Freed memory stayed in every later save

**State:** fixed

**Found by:** a separate test of stored data.

**Reproduction:** promised/freed-memory-stays-saved

## How it showed

After its host's cache had been deleted, a machine freed 400 MiB, and went on storing them.

## Cause

`Space::discard` spared the pages whose part of the map was not cached, and a guest reports a free page only once.

## Fix

Such pages are discarded too.

## Test

`pages_are_discarded_though_their_map_is_not_cached`.

## Cost

The next commit reads that part of the map from the bucket.
