# W916. `roost cp` took a mode from a redirection

**State:** fixed

**Found by:** a separate test of the copies.

## How it showed

`roost cp /dev/stdin NAME:f <file` changed the mode of `f` from 600 to 644. `roost cp NAME:f /dev/stdout >file` changed that of `file`.

## Cause

A stream was known by its not being a plain file.

## Fix

A path that names a descriptor is a stream, wherever that leads.

## Test

`linux::commands::a_copy_changes_no_files_owner_and_takes_no_mode_from_a_redirection`

## Cost

None.
