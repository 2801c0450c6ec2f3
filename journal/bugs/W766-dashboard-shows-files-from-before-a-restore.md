# W766. The dashboard showed files from before a restore

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

The listing and the preview stayed as they were after a restore. A file that was too large to show left the last one's text.

## Cause

Nothing cleared them.

## Fix

A new epoch clears both. They are read again if the machine runs, or if this page restored it. Choosing a file first hides the last preview.

## Test

`the_files_and_the_terminal_follow_their_machine_and_lose_nothing_unasked`

## Cost

A restore from a page whose files are open wakes the machine.
