# P127. An upload could not replace a program that was running

**State:** fixed

**Found by:** a separate check of `90e4309c`.

## How it showed

`roost cp` over the machine's service got "Text file busy". So did `files.write`, and a download over a program that ran on the user's computer.

## Cause

The old file was opened for writing, and kept open, in case it had to be overwritten in place. Linux refuses that while a program runs, and refuses to start one that is open so.

## Fix

A running program is replaced by its name, as `mv` does. The old file is open for writing only while it is overwritten.

## Tests

`an_upload_replaces_a_program_that_is_running`, in `roost-agent`.

## Cost

It needs a new image.
