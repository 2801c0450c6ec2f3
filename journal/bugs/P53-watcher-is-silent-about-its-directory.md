# P53. A watcher did not say that its own directory had gone

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

## How it showed

A watched directory was removed and made again, and the watcher stayed silent. After a rename it missed all that happened in new subdirectories.

## Cause

The agent asked the kernel only about a directory's contents.

## Fix

A watcher tells of the removal or the renaming of its own directory as a change with the name `.`, and tells nothing after that.

## Tests

`a_watcher_tells_when_its_own_directory_is_removed_or_renamed` failed without the fix.

## Cost

A watcher no longer tells of some changes in its directory after that has been renamed. The kernel tells of a removal only once no process has the
directory open. It takes a new image.
