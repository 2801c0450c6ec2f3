# P769. The dashboard fell behind what had happened, in seven small ways

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

Waits for a boot were not plotted. A fork that ended took the user off another page. Create left its name in the search box. Deleting a last
page's only row left an empty list. A host that returned stayed at "0 of 691 rescued". The console showed colour codes. A bad name's message
ended in a line and a column.

## Cause

Each was a case that the page did not provide for.

## Fix

Boots have a line in the plot. A fork or a pull opens its result only if the user has stayed. A new machine leads the list without a search. An
empty last page gives way to the one before. A rescue's line ends when its host's status changes. The console drops control sequences. The API
names a wrong value by its field alone.

## Test

`forms_pages_and_plots_keep_up_with_what_happens`

## Cost

None.
