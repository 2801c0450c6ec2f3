# L53. An export paired a root disk with a later volume

**State:** fixed

**Found by:** a tester of the operator's tools, on `6fecece0`.

**Attacked:** yes

## How it showed

A program copied a page from its volume to its root disk, had that flushed, and then erased the page on the volume. An export ran meanwhile and exited with 0. After an import the page was in neither place,
which no crash could have brought about. With a program that did so in a loop, 7 of 20 exports had such a pair.

## Cause

The export read the machine's log and then the volume's. It missed a flush between the two, and kept the volume's writes that had followed that flush.

## Fix

The two logs are read in turn, until the root disk or the volume is the same on both sides of a reading of the other (`crates/server/backup/src/export.rs`). The pair then held at the instant of that reading.

## Test

`an_export_has_a_root_disk_and_its_volume_as_of_one_instant` failed without the fix.

## Cost

Each machine with a volume has its log read once more. If both its root disk and its volume are committed between every two readings, 50 times in a row, the export is made without it and exits with 1.
A tester of this fix added 100 ms to the export's calls, and 3 of 12 exports then left out a machine that flushed twice a second and kept writing its volume. All 27 exports that succeeded were consistent.
