# L121. A throttled Linux guest went on answering while files that were 100 s old were unsaved

**State:** fixed

**Found by:** a check from outside, on `90e4309c`. The fix of [L26](L26-busy-volumes-starve-flushes.md) had brought it.

## How it showed

A guest of 1 GiB wrote 100 files of 1 MiB, with no `fsync`, on a link of 1 MiB/s. It answered commands for 67 s more, and then the power was cut. In each of three runs only 67 files were whole.

## Cause

The host held the guest's writes back, so the files waited in the guest's cache. A write's minute began only once it was let in.

## Fix

The host has such a guest sync, and counts from what the last sync covered. [The decision](../decisions/cached-files.md) has the rule and its limits. It needs nothing new of init, so it holds for old images.

## Tests

`cached_files`, in the simulator.
