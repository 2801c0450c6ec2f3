# W630. A template lacked files that its snapshot had

**State:** fixed

**Found by:** a separate test of earlier leads.

**Reproduction:** wrong/template-lacks-files-of-its-snapshot

## How it showed

A sandbox was snapshotted while commands wrote files. A template that was built on the snapshot lacked the last three.

## Cause

Files that are written after a save's sync are only in its memory, and a build with steps took the root disk alone. Commands that were under way are in that memory too, and write their files in each sandbox of the snapshot.

## Fix

Such a build first resumes its copy of the memory, with no network, and has it sync. It does so always, since no stored snapshot says whether it needs that. A sync at once still lacked the three files, so the guest first runs until it is quiet, for 5 s at most.

## Test

`a_template_has_the_files_that_were_only_in_its_snapshots_memory`.

## Cost

Such a build takes one resume more. Its disk differs each time, so its steps are not found in the cache.
