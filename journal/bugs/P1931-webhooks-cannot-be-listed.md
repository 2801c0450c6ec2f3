# P1931. `roost webhook ls` got 400

**State:** fixed

**Found by:** a separate test of the fix for [W1820](W1820-misspelt-filter-lists-everything.md), which caused it. No release had it.

## Cause

The command line sends `limit` with every list, as does that of `51536816`. The list of webhooks had no pages and had ignored it, and now refused it. No test ran the command.

## Fix

That list has pages like the others, so both command lines work.

## Test

`every_list_takes_the_pages_that_the_command_line_asks_for`

## Cost

None.
