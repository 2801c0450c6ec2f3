# L676. An import into a fleet of format 5 lost a machine's memory

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** lost/import-into-format-5-loses-memory

## How it showed

The import exited with 0, and the first request booted the machine.

## Cause

The import checked the record's format. A guest's device state has a version of its own.

## Fix

The import reads that version in every snapshot, and refuses one that the fleet's hosts cannot read.

## Test

No build writes format 5 any more, so the check and its test have gone.

## Cost

None.
