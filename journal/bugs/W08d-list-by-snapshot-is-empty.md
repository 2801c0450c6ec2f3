# W8d. E2B's list by a snapshot's name was empty

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A sandbox was made from the snapshot `mine`, and `list(template="mine")` did not have it.

## Cause

The list compared the name with each sandbox's image. Nothing durable said which snapshot a sandbox came from.

## Fix

Its record now does, and its forks inherit that. A list by template has the sandboxes of that image or of that
snapshot, and takes the tag `:default` as a create does. A sandbox's `templateID` is still its image.

## Tests

`linux::e2b_control::a_list_by_a_snapshot_has_the_sandboxes_that_were_made_from_it_and_their_forks` got an empty
list without the fix.

## Cost

The record is new in format 3. Sandboxes that were made before then are not found by their snapshot.
