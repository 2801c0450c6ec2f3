# W771. A click that began on Wake could suspend, and one after scrolling was refused

**State:** fixed

**Found by:** a separate test of the dashboard's fixes.

**Reproduction:** wrong/dashboard-click-on-wake-suspends

**Reproduction:** promised/dashboard-refuses-a-click-after-scrolling

## How it showed

If a machine woke between the press and the release, it was suspended. After a turn of the wheel, a click got "The list has moved".

## Cause

The fix of W762 changes a button in place, and took the user's own scrolling for a move of the table.

## Fix

A click is refused if its button's label has changed since the press. The wheel forgets the row that was aimed at.

## Test

`crates/server/cli/tests/e2e/dashboard_aim.py`

## Cost

None.
