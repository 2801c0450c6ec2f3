# W47. `write_files` wrote other files if a name had a tab, a newline or a quote

**State:** fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

The call succeeded and made `a%09b`, and the file that was meant kept its old contents. That broke `e2b`.

## Cause

The SDKs write those characters as a percent sign and a code, and do not escape a percent sign. So no server can tell which name was meant, as
[W8c](W08c-backslash-doubled-in-a-form.md) says, and the agent guessed.

## Fix

The agent refuses a name in a form that has such a code, and says to write that file alone. A single file's path comes in the query, where it is exact.

## Tests

`a_name_in_a_form_that_may_stand_for_another_is_refused`, in `roost-agent`, failed without the fix.

## Cost

A name that really has `%22`, or `%00` to `%1F`, is refused by `write_files` too. The files before it in the call are written. The fix needs a new image.

## A NUL was let through

**Found by:** a tester of this fix

Python's SDK writes a NUL in a name as `%00`, and the agent made a file of that name. It now refuses that code too. The same test has such a name, and failed with it before.
