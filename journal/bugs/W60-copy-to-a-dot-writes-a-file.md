# W60. `roost cp FILE m:dir/.` wrote the file `dir`

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

**Attacked:** yes

## How it showed

Two files were copied to `m:results/.`, and there was no such directory. The first became the file `results`, and the second overwrote it. Both copies exited with 0.

## Cause

Only a slash at its end marked a destination as a directory, and the agent drops a last dot from a path.

## Fix

A destination that ends in `/.` is taken as one that ends in `/` (`crates/server/cli/src/client/guest/copy.rs`).

## Test

`a_destination_that_ends_in_a_dot_is_a_directory_though_there_is_none_yet`

## Cost

None.
