# L1. A slow listing confirmed a claim that had lost, and two hosts wrote in one epoch

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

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

That rested on the rates of two hosts' clocks, and stored data is promised to be safe without them. So
claims and forks now have rules of their own, which need none.

- An owner deletes an entry that no fence entry follows only once it has renewed its lease after the commit
  that dropped it, and not if that commit came after it sent a release or a tombstone. A volume goes by
  its machine's lease. A sweep deletes such entries only up to one that it knows to have been deleted.
- A claim is confirmed by two listings, for its author and for whoever reads it as the tail.
- A second claim is a fence entry, which is never deleted and costs no more writes.
- A parent raises a *closing mark*, one object that is read by its key, before it lists a closed share's pins.
  A fork believes no record that is older. A fence entry for each closing passed in the model too, but the
  log of a machine that is often forked would have grown for ever.

The timing stays for readers that write nothing, such as a status or an export. With a wrong clock and slow
listings one of those can still take an old entry for the tail. That is a stale answer, which the promises
allow a wrong clock, and it changes nothing in the fleet.

These ways that need no clock were weighed and not built:

- A watermark that is written before each delete doubles the writes of a sleep. So, in calls, does a
  deleter that first looks for a taker's marker.
- Keeping the entries at each binary prefix of the index keeps their packs for as long as the writer
  lasts, and a confirmation takes a listing for each bit.

## Tests

- The model's worlds `slow_listings`, `slow_listings_and_second_claims`, `slow_listings_of_a_volume` and
  `a_fork_lists_slowly` list in two steps, and no longer time anything. Without any one of the four rules
  they break `NothingAcknowledgedIsLost` or `NoNeededPackIsDeleted`.
- With a clock at a tenth of the true rate,
  `a_wrong_clock_confirms_no_late_claim_though_a_writer_goes_on_without_its_lease`,
  `a_wrong_clock_confirms_no_late_claim_though_a_deleted_machines_volume_is_written` and
  `a_wrong_clock_confirms_no_late_claim_though_a_rival_takes_over_and_collects` said "there are two writers",
  and `a_wrong_clock_does_not_show_a_fork_a_closed_share_as_open` found the share open.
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
may get 503 while the takeover goes on.

A takeover from a writer makes one more listing, and so does reading a log that ends in a fence entry other
than its birth or a machine's tombstone. A sleep and a wake make no more calls. An entry is deleted only after
the next renewal, which is up to 7 s at the longest ride-out. Each second claim leaves a fence entry for good, as
a move does. A fork of a machine makes one more read, and closing a share one more read and write. No encoding
changes, but the rules hold only once every host has them.

## Attempts to break it

Made separately from the fix.

- The argument for four listings was read against every deleter: an owner's queue, which outlives its
  second claims, takers of machines and volumes, tombstones, the detaching of a volume, and sweeps.
  Abandoned drafts and imports delete only side packs, and fsck deletes nothing. Late deletes, repeated
  attempts at a page and empty pages were read for too. No way round was found. The argument left out
  the sweep of a living log, which is safe because it waited 40 s. That argument is not modelled, and now covers only readers.
- A clock at a tenth of the true rate gave two writers. The fix had reworded the promise to allow that,
  and the promise has its words back.
- Every world of the model passes, and the reproduction on real processes holds on a later build.
- The simulator's listings had become stricter in one way and milder in another: none showed an entry
  that had been deleted before its answer came. Half of the prompt ones now do, as all did before.

The design without a clock was first tried in a copy of the model, which is not kept, with slow listings and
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
