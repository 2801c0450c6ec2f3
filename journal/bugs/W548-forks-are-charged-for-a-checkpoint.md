# W548. A fork by count was charged for the memory of an unrelated checkpoint

**State:** fixed

**Found by:** a separate test of the fixes to projects.

**Reproduction:** wrong/fork-by-count-is-charged-an-old-checkpoints-memory

## How it showed

Four forks of 64 MiB got 429, though there was room for them one by one.

## Cause

Each was charged for the most that any of its parent's checkpoints had.

## Fix

Each is charged for the moment that it is made from.

## Test

`forks_by_count_need_room_for_what_they_resume_with_and_not_for_other_checkpoints`

## Cost

The call reads the parent's record, if that keeps more memory than its settings say.
