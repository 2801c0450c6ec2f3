# W62. An upload to `/proc/sys` got 400, and had taken effect

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

**Attacked:** yes

## How it showed

Root wrote 11 to `/proc/sys/vm/swappiness` with `files.write`. The SDK raised an error, and the setting was 11.

## Cause

The agent syncs a file that it has overwritten in place. `/proc` has nothing to sync, and answers with `EINVAL`.

## Fix

That answer to that last sync counts as success (`crates/guest/agent/src/files/staging.rs`).

## Test

`an_upload_succeeds_where_there_is_nothing_to_sync`, in `roost-agent`.

## Cost

It needs a new image.
