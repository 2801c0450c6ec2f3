# W858. In the dashboard, a second Enter on Checkpoint made a second one

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** wrong/dashboard-second-enter-makes-a-second-checkpoint

## How it showed

Two presses of Enter made two checkpoints.

## Cause

Only forms gave up the focus once they had acted.

## Fix

Buttons and forms follow [one rule](W857-dashboard-second-enter-undoes-suspend.md). They keep the focus only if the call was refused as the user's mistake.

## Test

`a_press_does_what_its_label_said_once`

## Cost

After a press the focus is on what surrounds the button, so a repeat from the keyboard takes a Tab first.
