# L46. A parent that had lost its last entry collected the packs of a whole fork

**State:** fixed

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

**Attacked:** yes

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

## A takeover collected the mark

**Found by:** a tester of this fix.

The parent's host was killed, and the taker collected the share's entry and its mark. Its claim was then all that showed the share. When the bucket lost that, `fsck` passed, and
deleting the parent destroyed the fork.

Collection now keeps the last progress mark behind a fence entry that has shares. `fsck` also follows each fork's origins, and reports an ancestor that lacks the share. So it
sees the loss even with no mark, as for a fork that an earlier build made. Hosts do not make that comparison, which would add a listing to every takeover.

`the_loss_of_a_claim_that_alone_has_a_share_is_noticed` and `damage::a_lost_share_is_reported_though_its_mark_is_lost_too` failed without this.
`fsck::a_sound_bucket_is_counted_and_left_untouched` made its stray pack's key from a log's last object, which is now a mark, and so planted a key that is not Roost's. It now
takes the last entry, and demands the same.

It costs one empty object for each parent, until its next takeover or its delete. A mark whose write lands after its delete stays as long: one parent had 33 when a fifth of its
writes were late. Marks are empty, and a late one is as true as any other.
