# L1042. A store that checks no checksum could lose an acknowledged write

**State:** fixed

**Found by:** a review of the documents' limits.

## How it showed

This was the rest of [L110](L110-spoilt-upload-is-acknowledged.md). A host found that its store took a spoilt upload, warned, and acknowledged writes as before.

## Cause

It was thought that a spoilt entry could not be mended once it held its place in a log.

## Fix

Unless the store refuses the spoilt upload of the test, every write is read back before it is acknowledged. One that differs is replaced, on condition of its own ETag.
If it cannot be shown to be sound, its fate is unknown. Hosts, exports and imports all make the test.

A host that crashes between a spoilt write and its replacement leaves a damaged object, which was never acknowledged.

## Test

`an_upload_to_a_store_that_ignores_checksums_is_acknowledged_only_once_it_is_sound`.

## Cost

A host waits for the test before it joins, which is two calls. On a store that checks nothing, each write also takes a read of the same size.
