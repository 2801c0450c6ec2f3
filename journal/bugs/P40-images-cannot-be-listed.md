# P40. Images could not be listed once they had had some hundreds of names

**State:** fixed

**Found by:** a tester of the operator's tools, on `7ef4810f`.

**Attacked:** yes

## How it showed

A fleet had one image, and 450 other names had been used and given up. On a bucket of 10 to 20 ms, `roost image ls` got 503 after 9 s, every time.

## Cause

Each name leaves a tombstone for good. The list read the log of every name, one after another, under one deadline.

## Fix

It reads 32 at a time, and each host remembers the logs that it has found to end in a tombstone, for as long as the listing shows the same last object
(`crates/core/node/src/api/images.rs`). So even a call that runs out of time brings the next one further.

## Test

`a_list_of_images_does_not_read_every_tombstone_again` failed without the fix.

## Cost

A host keeps a key for each such name. A list now counts as one lookup against the host's budget, however many images there are.
