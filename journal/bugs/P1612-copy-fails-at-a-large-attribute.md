# P1612. `COPY` fails at a file with over 4 KiB of extended attributes

**State:** open

**Found by:** a separate test of the fix for W1558.

## How it showed

A file of the context had a `user.*` attribute of 6,000 bytes, as XFS, Btrfs and tmpfs allow. The build failed with "No space left on device", on a disk with room.

## Cause

`crates/vm/image/src/dockerfile/context.rs` sends every `user.*` attribute, and the guest's ext4 holds one block of them for each file. `describe` in `crates/guest/agent/src/archive/unpack.rs`
forgives only `EOPNOTSUPP`.

It is a regression of `9e7064dd`, the fix for W1558. Before that, no attribute was sent and the build succeeded.

## What was tried

No fix was tried: it was found too late to test one.

## Known issue

`COPY` of a file whose `user.*` attributes take over about 4 KiB together fails the build with "No space left on device". The error names the file and the attribute.
Remove that with `setfattr -x`. `testing/blackbox/known-bugs/run P1612` shows it.
