# L1255. `roost cp m:file /dev/stdout >> log` emptied the log

**State:** fixed

**Found by:** a separate test of the clients.

## How it showed

The log held only the copied file.

## Cause

`cp` treated the file behind the descriptor as one to replace.

## Fix

It writes to standard output itself, and appends to any other descriptor (`open_descriptor` in `crates/server/cli/src/client/guest/copy/download.rs`).

## Test

`linux::commands::a_copy_keeps_a_sticky_bit_and_adds_to_a_stream`

## Cost

A copy that fails may leave a part there, as it would in a pipe.
