# P1828. A restore that worked showed only "No such file or directory"

**State:** fixed

**Found by:** a separate test of the dashboard.

## Cause

After a restore the page lists the open directory again. If the checkpoint did not have that, the failure was shown as the restore's.

## Fix

It lists the nearest directory above that is still there.

## Test

`dashboard_files.py`, which `linux::dashboard` runs with an emulated guest.

## Cost

None.
