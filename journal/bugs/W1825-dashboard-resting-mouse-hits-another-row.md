# W1825. With the mouse at rest, a new row made a click suspend another machine

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

It took a reload, one's own slow Create, or a mouse on Next. A machine was then made, the rows moved, and the click landed on another row's button.

## Cause

The fix of [W762](W762-dashboard-click-hits-another-row.md) held rows still only while it took the mouse to be on them, and guessed when the user expected a change.
After a reload it knew of no mouse. A create or a delete let the list move whenever its answer came. And Next was below the rows, so a new row pushed it away.

## Fix

The guessing is gone. A row keeps its place until the user presses Refresh, turns the page, filters or goes to another view. New rows go last, and those that have left are
struck out. A page grows, so that no row is struck out only because a new one sorts ahead of it. Previous and Next are above the rows, and always there.

A whole table can still move, as when a warning appears. So a click counts only on the row on which the mouse last moved, and one that last moved on no row now counts on none.

## Tests

`a_resting_mouse_keeps_its_row_a_redrawn_button_its_guard_and_a_question_is_no_outage` has the three ways. Older scripts expected rows to move by themselves, and now press Refresh or look at the last row.

## Cost

A list that is left open gathers struck-out rows, up to 100, and then takes no new ones until Refresh. A host that dies no longer moves to the top by itself, though the totals and the list of changes show it.
