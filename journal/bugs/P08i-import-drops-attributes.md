# P8i. `roost image import` dropped extended attributes and capabilities without a word

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

A program with a file capability had none in the image.

## Cause

`tar` restores no attributes unless it is asked to.

## Fix

Asking it does not work: under `fakeroot` 1.31, each file that has an attribute is left without a type, and `mke2fs` fails.
The `tar` crate ends a value at its first newline, and capabilities are binary. So `crates/vm/image/src/attributes.rs` reads
the archive's headers itself, and has `debugfs` set the attributes in the finished filesystem. The decompressor and `debugfs`
run in the jail of [S3](S03-archive-steals-files.md), and no path from the archive is opened on this computer.

What Linux has no place for is left out with a warning: other systems' attributes, and access lists that are stored as text.
An attribute that is too large for ext4 fails the import.

## Tests

`linux::images::an_import_keeps_capabilities_and_other_attributes_or_says_which_it_cannot` failed without the fix.

## Cost

The archive is read once more, and twice if it is compressed.
