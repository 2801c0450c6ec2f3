# W3153. A delete of a listed name that is not UTF-8 claimed success

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The call got 204, and the file stayed.

## Cause

A listing has U+FFFD for such bytes, so its path names nothing, and what is not there counts as deleted.

## Fix

The agent refuses the path if an entry is listed so.

## Test

`a_file_whose_name_is_not_utf8_is_not_said_to_be_gone`

## Cost

A running guest keeps its agent, and so the bug, until it is rebooted.
