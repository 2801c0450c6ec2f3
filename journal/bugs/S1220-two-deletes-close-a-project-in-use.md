# S1220. Two deletes could close a project that had just been given a machine

**State:** fixed

**Found by:** the seeds 90147304093460 and 151594147215133 of the simulator with `--projects`, on `9a3e77ea`.

## How it showed

A create got its 201, and its project was then closed with that machine in it.

## Cause

One delete marked the project, and got no answer to that write. A second delete saw the mark and found nothing in the index. A create then took the mark off.
The first delete wrote the same mark again, so the second believed that it had been there all along. The model had no write that is repeated.

## Fix

Each write draws a new mark. The model has that rule now, and breaks without it.

## Test

`a_delete_that_sends_its_mark_again_does_not_undo_a_create_that_took_the_mark_off` and `each_rule_for_deleting_a_project_is_needed`.

## Cost

None.
