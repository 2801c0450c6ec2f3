# P1612. `COPY` fails at a file with over 4 KiB of extended attributes

**State:** fixed

**Found by:** a separate test of the fix for W1558.

## How it showed

A file of the context had a `user.*` attribute of 6,000 bytes, as XFS, Btrfs and tmpfs allow. The build failed with "No space left on device", on a disk with room.

## Cause

`crates/vm/image/src/dockerfile/context.rs` sends every `user.*` attribute, and the guest's ext4 holds one block of them for each file. `describe` in `crates/guest/agent/src/archive/unpack.rs`
forgives only `EOPNOTSUPP`.

It is a regression of `9e7064dd`, the fix for W1558. Before that, no attribute was sent and the build succeeded.

## Fix

New filesystems have ext4's `ea_inode`, with which an attribute may have 64 KiB. That cannot be turned on while a filesystem is mounted. So a build on an
older image leaves out a `user.*` attribute that does not fit, and says so in its log.

## Test

`a_copy_from_the_context_keeps_hard_links_and_capabilities`

## Cost

None was found.
