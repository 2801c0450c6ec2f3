# W8c. `write_files` doubled a backslash in a file's name

**State:** fixed

## How it showed

Python's `files.write_files` was given `mnt-my\x2ddisk.mount`. The agent answered 200, and had written
`mnt-my\\x2ddisk.mount`.

## Cause

A name in a form is a quoted string. The library that reads forms undoes an escaped quote and not an
escaped backslash.

## Fix

The agent reads the `filename` itself (`crates/guest/agent/src/files/form.rs`). A backslash before another
or before a quote is an escape. Any other stands for itself, since JavaScript escapes none.

Both SDKs send a quote in such a name as `%22`, and leave a `%22` as it is, so no server can tell the two
apart. The agent takes it literally, as before.

## Tests

`files::tests::the_name_of_a_file_in_a_form_is_unquoted`, in `roost-agent`. Without the fix the directory
held `my\\x2ddisk`. The reproduction on real processes now finds the name that was sent.

## Cost

A machine keeps the agent of its image, so images must be made again to get the fix.
