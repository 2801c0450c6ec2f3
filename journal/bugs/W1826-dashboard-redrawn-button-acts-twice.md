# W1826. After one refresh, a second click on a checkpoint's Fork made a second machine

**State:** fixed

**Found by:** a separate test of the dashboard.

## Cause

A redraw keeps the button that is on the page, and gives it the handler of the one that was just drawn. That handler marked and examined its own button, which was never on the page.
So the shown one was never busy, and it acted in a row that was struck out too.

## Fix

The handler goes by the button that was pressed.

## Test

`a_resting_mouse_keeps_its_row_a_redrawn_button_its_guard_and_a_question_is_no_outage`

## Cost

None.
