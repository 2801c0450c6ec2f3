# W8c. `write_files` doubled a backslash in a file's name

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Python's `files.write_files` was given `mnt-my\x2ddisk.mount`. The agent answered 200, and had written
`mnt-my\\x2ddisk.mount`.

## Cause

A name in a form is a quoted string. The library that reads forms undoes an escaped quote and not an
escaped backslash.

## Fix

The agent reads the `filename` itself (`crates/guest/agent/src/files/form.rs`). A backslash before another
or before a quote is an escape. Any other stands for itself. Browsers and Node escape none, so in a form
that has one of their boundaries every backslash does.

Both SDKs send a quote in such a name as `%22`, and leave a `%22` as it is, so no server can tell the two
apart. The agent took it literally until [W47](W47-escaped-name-writes-another-file.md), and now refuses it.

## Tests

`files::tests::the_name_of_a_file_in_a_form_is_unquoted`, in `roost-agent`. Without the fix the directory
held `my\\x2ddisk`. The reproduction on real processes now finds the name that was sent.

## Cost

A machine keeps the agent of its image, so images must be made again to get the fix.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

Node's forms were seen to escape no backslash, so the fix made one of two that stood together in a name from
JavaScript, which had been right before. The agent now knows the forms of Node and of browsers by their boundaries.
`files::tests::a_form_from_javascript_keeps_every_backslash` found `\server\share\` without that. Any other
client that escapes nothing, such as curl, still has two backslashes in a row taken as one.
