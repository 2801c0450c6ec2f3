# W1253. `roost cp` dropped a directory's sticky bit

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/cp-drops-the-sticky-bit

## How it showed

A directory of mode 1777 arrived as 777, so any account could delete the others' files there.

## Cause

The agent kept only the nine lowest bits of the mode.

## Fix

It keeps the sticky bit too (`set_directory_mode` in `crates/guest/agent/src/files/mod.rs`). A copy out of a machine needs none, since others can never write to it.

## Test

`linux::commands::a_copy_keeps_a_sticky_bit_and_adds_to_a_stream`

## Cost

A machine with an older agent keeps the bug.
