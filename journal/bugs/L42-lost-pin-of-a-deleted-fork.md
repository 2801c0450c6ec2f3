# L42. `roost fsck` missed a lost pin, and the guide's remedy for a damaged one destroyed a fork

**State:** fixed

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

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
