# L42. `roost fsck` missed a lost pin, and the guide's remedy for a damaged one destroyed a fork

**State:** fixed

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

A machine was forked, its fork was forked, and the middle one was deleted. The bucket then lost the middle one's pin. `roost fsck` found nothing, and deleting the first
machine destroyed the last. The guide also said to delete a damaged pin, which did the same to a sound fork.

## Cause

`fsck` looked for a pin only for a living machine. The guide's row was written for an object with a spoilt key, and read as if it were for any damage.

## Fix

`fsck` demands the pin of a deleted fork for as long as a share of it that inherits has pins. The guide says never to delete a pin for its body, and to write what
`fsck` asks for before deleting anything. The finding for a stray object says so too.

## Tests

`damage::the_lost_pin_of_a_deleted_fork_is_reported_while_its_own_forks_rely_on_it` failed without the fix.

## Cost

`fsck` makes one more read for each such deleted fork.

## False alarms

**Found by:** a tester of this fix.

`fsck` demanded a pin that had rightly been removed, in two cases. The tombstone of a damaged fork only guesses that its shares inherit. And a pin whose write landed late, after
its machine was deleted, passed for a living fork.

`fsck` now starts from each living fork, and from the packs that this really reads. It follows the fork's origins for as long as some of those are from further up, and demands the
pin of each deleted ancestor on the way. That replaces the check above. It reads an ancestor's log once more for each share that has forks.

`damage::no_pin_is_demanded_of_a_damaged_fork_that_had_rightly_removed_it` and `damage::no_pin_is_demanded_for_a_deleted_fork_whose_own_pin_lands_late` failed without this.
