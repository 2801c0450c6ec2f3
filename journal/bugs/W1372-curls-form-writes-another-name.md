# W1372. An upload by curl with two backslashes in its name wrote another file

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

curl 7.88 sent a form with the name `/tmp/a\\b`, and the agent wrote `/tmp/a\b`.

## Cause

That curl escapes no backslash. Older ones do, and so does `--form-escape`, so the bytes can mean either name.

## Fix

A form with curl's boundary and such a name is refused, as W47 does for `%22`. A `path` in the query names the file exactly.

## Test

`two_backslashes_in_a_form_from_curl_write_no_file_of_another_name`

## Cost

A curl that does escape must now use `path` for a name with a backslash. Images must be made again to get the fix.
A client that escapes nothing, and whose boundary the agent does not know, is read as before.
