# P1829. A question that was left open for 3 s showed a false outage

**State:** fixed

**Found by:** a separate test of the dashboard.

## Cause

A browser's question stops the page, but not the timer of a reading that is under way. That timer had run out by the time the page could take the answer.

## Fix

The three seconds are three timers in a row, so a question of any length costs at most one.

## Test

`a_resting_mouse_keeps_its_row_a_redrawn_button_its_guard_and_a_question_is_no_outage`

## Cost

A tab in the background, whose timers are slowed, notices a real outage later.
