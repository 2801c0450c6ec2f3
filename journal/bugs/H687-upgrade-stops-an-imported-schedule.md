# H687. An upgrade stopped an imported machine's schedule

**State:** fixed

**Found by:** a separate test of the fixes to data keys and backups.

**Reproduction:** stuck/upgrade-stops-an-imported-schedule

## How it showed

A machine was imported, and first called on a host of the build before. After the upgrade it no longer woke.

## Cause

That build carries the mark that the fix of P678 added, and never clears it.

## Fix

The mark counts only while the machine's saved state has no pack from after its import. An owner drops a mark that no longer counts with its next entry.

## Test

`a_schedule_that_an_import_held_and_a_host_of_format_6_began_outlasts_the_upgrade`, an end-to-end test.

## Cost

None.
