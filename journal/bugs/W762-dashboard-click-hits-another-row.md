# W762. A click in the dashboard acted on another row

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

A row came or left above the pointer, and a click suspended another machine. A redraw also dropped the focus, and a click that had begun.

## Cause

Any change replaced all the rows of a table.

## Fix

Rows have keys, and are changed in place. Under the pointer they keep their order: new ones go last, and those that have left are struck out. If the whole table has moved since the pointer did, the click is refused.

## Test

`a_click_acts_on_the_machine_that_was_shown_or_on_none`

## Cost

A list is out of order until the pointer leaves it.
