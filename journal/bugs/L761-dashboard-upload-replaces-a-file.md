# L761. The dashboard's upload replaced a file without asking

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

A file that was made after its folder was listed was replaced in silence. An upload also went to the folder that was last listed, and not to the one in the box.

## Cause

Both the question and the destination came from the last listing.

## Fix

The upload goes to the folder in the box, and asks the agent about each file just before it sends that.

## Test

`the_files_and_the_terminal_follow_their_machine_and_lose_nothing_unasked`

## Cost

Two more calls for each file.
