# W857. In the dashboard, a second Enter on Suspend woke the machine again

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** wrong/dashboard-second-enter-undoes-suspend

## How it showed

Two presses of Enter on a row's Suspend left the machine running.

## Cause

The fix of W762 kept the focused button, and gave it the opposite meaning.

## Fix

`crates/server/host/dashboard/presses.js` has the one rule that replaces the fixes of W762, W768 and W771 for presses. A button has one
meaning for life, a press counts only on the element that it was aimed at, and acting uses the aim up. A pause after each press was
weighed too. It would drop a quick user's presses, and let a slow second Enter through.

## Test

`a_press_does_what_its_label_said_once`

## Cost

After a press the focus is on what surrounds the button, so a repeat from the keyboard takes a Tab first.
