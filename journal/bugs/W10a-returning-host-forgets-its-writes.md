# W10a. A host that returned stopped listing what it had made

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host made a volume and a token, and lost its peers and the bucket until the others had removed its
lease. The bucket came back first. For some seconds the host was healthy, and listed neither.

## Cause

A host dropped a retired author's rows at once. That took for granted that their next author's copies
had reached it. The same would hide a machine that it had made on another host, if that host's lease
was removed meanwhile.

Likewise a hint was dropped after ten minutes, though its author was still out of reach.

## Fix

A retired author's rows stay in view as hints that are in doubt, until a copy arrives or the bucket has
been asked. A token in doubt is listed, and is accepted only on the bucket's word. No hint expires
while a member is out of reach, nor in the minute after.

## Tests

`lists::a_host_that_returns_after_its_lease_was_removed_lists_what_it_made_and_trusts_no_old_token`,
in the simulator, and `a_hint_is_kept_for_as_long_as_its_author_is_out_of_reach` failed without the fix.

Two tests of gossip had demanded that such a row vanish: `a_retired_incarnations_rows_are_never_taken_again`
and `a_superseded_row_does_not_win_again_when_the_winners_author_is_retired`. They now demand that it is
passed on no more, that it is in doubt, and that no older row takes its place.

## Cost

A host that returns lists what was deleted in its absence for about 5 s longer, until it has looked it up.
