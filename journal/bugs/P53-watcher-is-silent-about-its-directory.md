# P53. A watcher did not say that its own directory had gone

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

**Attacked:** yes

## How it showed

A watched directory was removed and made again, and the watcher stayed silent. After a rename it missed all that happened in new subdirectories.

## Cause

The agent asked the kernel only about a directory's contents.

## Fix

A watcher tells of the removal or the renaming of its own directory as a change with the name `.`, and tells nothing after that.

## What the first fix missed

A tester found that a recursive watcher silently missed the changes in new subdirectories once an ancestor of its directory had been renamed. The kernel
does not tell of that. So whenever a subdirectory appears, the watcher now checks that its path still leads to its directory. If it does not, the watcher
tells of a renaming of `.`, and ends.

## Tests

`a_watcher_tells_when_its_own_directory_is_removed_or_renamed` failed without the fix, and so did
`a_watcher_tells_when_it_cannot_follow_a_directory_whose_parent_was_renamed` without the second. The tester's script now holds.

## Cost

A watcher no longer tells of some changes in its directory after that has been renamed. The kernel tells of a removal only once no process has the
directory open. If a subdirectory is made in it just before such a removal, that can be told as a renaming. It takes a new image.
