# P35. An export into an empty file left it readable by others

**State:** fixed

**Found by:** a reading of the operator's tools, and confirmed by the test below.

**Attacked:** yes

## How it showed

A file that had been made with `touch` kept its mode of 644 when it became a backup, though only its owner is to read one.

## Cause

The mode was given only to a file that the export created.

## Fix

An export that begins a backup in an existing file makes it private before it writes, and fails if it cannot. A file that is a backup
already keeps the mode that its owner has given it.

## Tests

`an_empty_file_that_becomes_a_backup_is_readable_only_by_its_owner` failed without the fix.

## Cost

None.
