# S3. A hostile archive put the operator's own files into an image

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

`roost image import` of a tar file with six more members made an image in which `/loot` was the
operator's token. Every machine of the image could read it.

## Cause

GNU tar ran with the operator's whole view of the computer. It makes the links that lead outside
last, and the hard links to those too. By then a later member can have changed where the hard
link's path leads.

## Fix

`tar`, its decompressors and `mke2fs` run in a jail that is built as QEMU's is
(`crates/vm/qemu/src/jail/tool.rs`). It has no network, no environment and no capability. It holds
the system's programs read-only, and three mounts: the archive, the directory that it is unpacked
into, and the disk. A hard link cannot cross from one mount to another, and the archive cannot
replace the disk with a link that Roost would follow afterwards.

Two siblings went with it. As root, `fakeroot` really gave files their owners and setuid bits, in a
directory that other users could enter; that directory is now private. And `tar` read `TAR_OPTIONS`
from the operator's environment.

We also considered rewriting the archive with every path resolved. That needs a second reader of
each of tar's sparse formats, and leaves `mke2fs` unconfined.

## Tests

`linux::images::a_hostile_archive_cannot_link_this_computers_files_into_an_image`. Without the fix
the import succeeded. The reproduction on real processes now holds: the archive is refused.

The test of an import without root could not run, since no other user may open `/dev/fuse` on the
computer that was used. The jail alone was run by hand as `nobody`, and kept owners, modes and
device files.

## Cost

The archive is copied once into the temporary folder. `fakeroot`, `tar` and `mke2fs` must be
installed under `/usr`, `/bin` or `/sbin`.

## Attempts to break it

Made separately from the fix. Reading the jail found no way out of it. But an honest archive with
odd modes, on real processes, showed that the fix had brought a bug: root could no longer import a
file that its owner may not read, such as Fedora's `/etc/shadow`, because `mke2fs` has no capability
in the jail.

Such files are now made readable on this computer only.
`linux::images::a_file_that_not_even_its_owner_may_read_keeps_its_contents_and_its_mode` said
"Permission denied" without that.
