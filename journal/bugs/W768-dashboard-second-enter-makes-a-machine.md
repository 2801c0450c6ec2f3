# W768. A second Enter in the dashboard made a second machine

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

Pressing Enter twice in the empty form made two machines.

## Cause

The first call was over before the second key, and the emptied form still had the focus.

## Fix

The focus leaves a form's fields once the form has done its work.

## Test

`forms_pages_and_plots_keep_up_with_what_happens`

## Cost

None.
