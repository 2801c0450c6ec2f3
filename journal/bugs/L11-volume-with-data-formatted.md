# L11. Init formatted a volume that had data, if its first page was zeros

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A probe wrote pages 1 to 255 of a volume, and a Linux machine that only booted with it overwrote them.
With the signature of btrfs, which leaves its first pages empty too, mke2fs asked a question on the
console and the boot never ended.

## Cause

Init took the first page for the whole volume. That also served to finish a format that had been
interrupted, since the superblock is written last.

## Fix

The host knows from the volume's manifest whether every page is zeros. Only then does it show the
booting guest a mark on page 1 (`crates/vm/qemu/src/blank_volume.rs`), and init formats only a volume
with that mark. The mark is never stored.

An interrupted format must then not look like data. So the host holds back what mke2fs writes until the
superblock arrives, and gives the volume all of it at once. A boot that is cut short leaves the volume
blank. Nothing is held once the superblock is written or the boot has ended, so every fsync of a user's
program is durable as before. mke2fs no longer has a terminal to ask questions on.

Two other ways were considered. A new call to init would have changed a stored format, and still needed
something for an interrupted format. A mark that is stored on the volume could outlive its format, and
then cost a later user's data.

## Tests

- `linux::volumes::a_volume_with_data_is_not_formatted_though_its_first_page_is_zeros`. Without the fix
  the machine had not booted after 90 s.
- `blank_volume::tests`, in `roost-qemu`, for the new module: a format arrives whole or not at all, and
  the mark is never stored.

The reproduction on real processes now finds all 255 pages unchanged. First boots were also cut short by a
reboot at 21 moments, 60 ms apart, and each volume then had a clean filesystem.

## Cost

No format changes, and a new host still formats a blank volume for an older image. But a machine keeps
the init of its image, so images must be made again to get the fix. A new image on an older host leaves
a blank volume unformatted, with `/volume` read-only, until it boots on a new host. A volume whose
format an older host left half done counts as having data, and needs `mkfs.ext4` by hand.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

Staged, with volumes that a probe had first: one whose only data was its last page was left alone, and one
that had been written and then zeroed, or written only with zeros, was formatted. A fork had no volume, and a
power cut after the format left a clean filesystem. By reading, an import keeps the manifest by which the host
judges, a restore does not touch the volume, and nothing commits a volume while a format is handed to it. Nothing broke.

The two mixtures of releases under "Cost" remain. A host does not know which init it is booting, and could
protect an older one only by showing every guest false bytes in a volume that has data. The older one is [L1541](L1541-old-init-overwrites-a-volume.md).
