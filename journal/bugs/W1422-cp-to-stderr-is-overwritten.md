# W1422. A copy to `/dev/stderr` was overwritten, and one to a socket failed

**State:** fixed

**Found by:** a separate test of the fix of [L1255](L1255-cp-to-stdout-empties-a-log.md).

## How it showed

If standard error was a file, the shell's next write overwrote what `roost cp m:f /dev/stderr` had put there. `roost cp m:f /dev/stdout` failed if standard output was a socket.

## Cause

Both were opened again by name. That gives a file a position of its own, and fails for a socket.

## Fix

The copy is written to the descriptor itself (`crates/server/cli/src/client/guest/copy/download.rs`).

## Test

`linux::commands::a_copy_keeps_a_sticky_bit_and_adds_to_a_stream`
