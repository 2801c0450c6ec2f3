# L46. A parent that had lost its last entry collected the packs of a whole fork

**State:** fixed

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

## How it showed

The bucket lost one small entry, which had made the share for a fork. Every page was still there, and `roost fsck` found nothing. The parent was then deleted, or
overwrote its disk, and the fork's packs were collected. That broke `damage` and `fork`.

## Cause

Collection goes by the shares in the parent's record, and nothing in the log showed that this entry had existed.

## Fix

An entry that opens a share is followed by a progress mark. A log that has lost it is then refused as damaged, `fsck` reports it, and deleting it rebuilds its shares from
the pins. The next such mark replaces the last.

## Tests

`damage::a_parent_that_has_lost_the_entry_of_a_share_does_not_take_its_forks_packs_with_it` failed without the fix.

## Cost

One more small write and one delete for each new share, in the background. As with any progress mark, a bucket that loses the mark too shows no loss.
