# W42. A watcher dropped changes in silence while its directory went on changing

**State:** fixed

**Found by:** a tester of the clients, on `821b80c3`.

**Attacked:** by reading

## How it showed

A command made 17,000 files between two polls, and one more change came before each later poll. 616 files were never reported,
all later ones were, and no poll failed.

## Cause

A gap was told only when a poll found no changes, and new changes were queued as soon as there was room.

## Fix

A gap lasts until it has been told. So a client gets the changes before it, then the error, and then the changes after that.

## Tests

`a_watcher_tells_of_a_gap_before_any_change_that_follows_it` failed without the fix.

## Cost

The gap also takes in what changes until the poll that tells of it. Images must be made again.
