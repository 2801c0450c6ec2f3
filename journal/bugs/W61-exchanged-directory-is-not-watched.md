# W61. After two directories were exchanged, a watcher was silent about one of them

**State:** fixed

**Found by:** a tester of the clients, on `6fecece0`.

**Attacked:** yes

## How it showed

Two directories under a recursive watcher were swapped with `renameat2(RENAME_EXCHANGE)`. No change in one of them was told from then on, and no poll failed.

## Cause

The kernel tells of one directory's arrival at a path before the other's departure from it. At the departure the agent removed every watch under that path, and so the new ones too.

## Fix

A watch is kept if its path still leads to its directory (`crates/guest/agent/src/files/watch.rs`).

## Test

`a_watcher_follows_two_directories_that_are_exchanged_and_none_that_has_left`, in `roost-agent`.

## Cost

It needs a new image. A rename costs one more system call for each watched directory that it moves.

## What the fix broke

A tester of the fix, on `ead9dcb8`, moved a directory out of the tree and put a link to it in its place. The paths of its subdirectories still led to them through the link, so their watches were kept,
and the watcher told of files outside its directory.

A watch is now kept only if no part of its path below the watched directory is a link, which costs one more system call for each such part. The test is `a_watcher_follows_no_directory_that_has_left_a_link_in_its_place`.
This correction was attacked separately, and held.
