# L1. A slow listing confirmed a claim that had lost, and two hosts wrote in one epoch

**State:** partly fixed

## How it showed

A host's claim was held up, and landed on a key that the owner had since written and collected. The
listing that should have shown this took over 2 s, while the owner committed once more. It missed the
entry that was deleted meanwhile and the one that was made. Both hosts then answered in one epoch, and
an acknowledged suspend was lost. The store had kept every rule.

## Cause

The fence assumed that an ascending listing cannot miss both an entry and its successor. The model and
the simulator listed in one step, so neither could show otherwise. The same assumption was behind:

- `tail_from`, which could give an old entry as the tail, or call a sound log damaged;
- a fork's check of its pin, which could find a closed share open;
- the collection of a deleted machine, which deleted its last entry at once, so that even a prompt
  listing could miss both that and the tombstone;
- the search for earlier tombstones, in a listing that could lack those that were made while it ran.

Listings of pins, leases, intent records and shard snapshots were read for this too, and ask only for
what the store promises. Collection deletes only what it has listed, so a gap there only leaks.

## Fix

Every deleter now waits 2 s after a later entry exists, and a listing is believed only if it took less.
A store whose listings are always slower would then never allow a takeover. So a writer deletes a
log's entries at most twice in 40 s, and four listings within that time are believed too.
[The protocol](../../docs/internals/protocol.md#finding-the-end-of-a-log) has the rules.

The first attempt kept every other entry for 40 s instead. Seed 108974964660893 then broke `collected`,
because a fleet whose guests flush now and then was never free of garbage.

This rests on the rates of two hosts' clocks, and stored data is promised to be safe without that. So the
bug is still there where a store's listings are of no one instant, and a clock also runs at a wrong rate
or does not count a time for which its host was frozen.
`known_bug_a_slow_listing_that_a_wrong_clock_times_gives_two_writers`, which is expected to fail, shows it.

These ways that need no clock were weighed and not built:

- A watermark that is written before each delete doubles the writes of a sleep. So, in calls, does a
  deleter that first looks for a taker's marker.
- Keeping the entries at each binary prefix of the index keeps their packs for as long as the writer
  lasts, and a confirmation takes a listing for each bit.
- An owner could delete an entry only after a renewal of its lease that was sent later, and leave a
  durable progress mark at each second claim and each closing of a share. Takers and forks would list
  twice. It is the one to try next, and the last section says what the model made of it.

## Tests

- The model's worlds `slow_listings` and `a_fork_lists_slowly` list in two steps. Without the rule they
  break `NothingAcknowledgedIsLost` and `NoNeededPackIsDeleted`. The model has the rule for one listing,
  and not the argument for four.
- In the simulator every listing of a log now misses what changes before its answer comes.
  `a_late_claim_with_slow_listings_does_not_make_a_second_owner` said "an outdated copy of m
  answered".
- `a_slow_listing_does_not_confirm_a_claim_of_a_collected_position` said "there are two writers".
- `a_slow_listing_does_not_show_an_old_entry_as_the_tail` said that the volume had lost data.
- `a_prompt_listing_does_not_miss_both_a_tombstone_and_the_entry_before_it` said "what was deleted has a
  writer".
- `a_log_is_taken_over_though_every_listing_is_slower_than_the_delete_delay` guards against the new rule.

The reproduction on real processes holds.

## Cost

A busy log's dropped entries stay for up to 40 s, and a deleted machine's for 2 s longer. Where
a listing takes over 1.92 s, each search for a log's end takes four, so a request that needs a takeover
may get 503 while the takeover goes on. On a store whose listings are not of one instant, the safety of
stored data now rests on clocks that run within 2% of the true rate. Before, it was not safe there at all.
No format changes, but the rule holds only once every host has it.

## Attempts to break it

Made separately from the fix.

- The argument for four listings was read against every deleter: an owner's queue, which outlives its
  second claims, takers of machines and volumes, tombstones, the detaching of a volume, and sweeps.
  Abandoned drafts and imports delete only side packs, and fsck deletes nothing. Late deletes, repeated
  attempts at a page and empty pages were read for too. No way round was found. The argument left out
  the sweep of a living log, which is safe because it waits 40 s, and now has it. It is still not modelled.
- A clock at a tenth of the true rate gave two writers. The fix had reworded the promise to allow that,
  and the promise has its words back.
- Every world of the model passes, and the reproduction on real processes holds on a later build.
- The simulator's listings had become stricter in one way and milder in another: none showed an entry
  that had been deleted before its answer came. Half of the prompt ones now do, as all did before.

The design without a clock was tried in a copy of the model, which is not kept, with slow listings and
no timeouts. An owner deleted only while nobody had seen the end of the lease that its record named, and
every search for a log's end listed twice.

- **As sketched it is unsound,** because progress marks are collected. A second claim spoils the first
  listing. During the second the machine is deleted, and its last entry and the mark are collected. The
  late claim is confirmed, and `NothingAcknowledgedIsLost` breaks.
- **If those marks are never deleted,** every promise on stored data held: in that world (906,654
  states), in `slow_listings`, `a_fork_lists_slowly`, `rival_takers`, `stale_volume_owners`,
  `second_claims_and_collection`, `a_tombstone_frees_its_volume` and `tombstones`, and in new worlds of
  second claims, moves and deletes with volumes. `a_fork_races_its_parent` and `a_volume_moves` did not
  finish in the 40 s that each was given. Without the marks, the second listing or the renewal, it broke.
- It does nothing for a reader that writes no claim and no pin, such as an export, which could still take
  an old entry for the tail. So the timing of listings would have to stay beside it.
