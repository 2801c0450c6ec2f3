# H1. On a bucket that was short of bandwidth, nothing was ever saved

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

## How it showed

Below about 1.1 MiB/s for each host, suspends and SIGTERM never ended, while the hosts uploaded the
same packs for ever. `roost export` failed at 12 MiB/s. And on a link with a deep queue, a host's
uploads held up its renewals until it lost its lease, which is a part of L14.

## Cause

A transfer was cut off after a fixed time, whether or not it was moving, and a repeat got no longer.
Writes of up to 512 KiB, and reads of whole packs, passed no limit. Two failures of one pack threw
its whole commit away. A burst of uploads began with 16 MiB, whatever that did to the lease.

## Fix

- The client counts the bytes of each body, and a call's timeout begins again while they move.
- Buffers and proxies can hide progress. So the time for a size also doubles whenever it proves
  short, up to 64 times, and halves when it proves ample (`crates/core/store/src/timeouts.rs`).
- Writes of over 16 KiB and large reads pass concurrency limits of their own.
- A side pack is sent again until it lands, and the others are kept.
- A renewal that takes 400 ms longer beside uploads than alone marks the link as narrow
  (`crates/core/store/src/limiter/link.rs`). Uploads then keep to that delay, one at a time if need
  be, and commits cut packs of 1 MiB. Until a renewal has met a burst, it is held to 4 MiB or one pack.
- That alone still lost the lease at 2 MiB/s, to the first pack. So if no upload has lately been quick,
  a commit of over 4 MiB first sends 1 MiB alone. If that is slow, the link counts as narrow.
  That is 1 MiB after compression, since [L57](L57-compressible-pages-pass-the-link-test.md).
- A bucket that has only become slow also makes renewals late, and would be sent 1 MiB at a time for
  ever. So after 4 s of late renewals, uploads pause until one has been timed alone.
- If a link turns narrow in the middle of a burst, what was sent cannot be called back. So a late renewal also
  [goes through a peer](../decisions/relaying.md), and soon all calls do.
  An upload's timeout also begins again whenever one ahead of it lands (`crates/core/store/src/queue_ahead.rs`).

## Tests

In `crates/core/store/tests/bucket/narrow.rs`, in virtual time:

- `writes_land_however_narrow_the_link`: without the fix, 8 packs at 1 MiB/s did not land in twice
  their time.
- `whole_packs_are_copied_however_many_are_asked_for_at_once`: "timed out after 8.12s".
- `uploads_leave_time_for_the_lease_on_a_link_that_keeps_their_order`: the gap between renewals passed
  the term.
- `a_bucket_that_has_only_become_slow_is_soon_sent_much_at_once_again` guards the fix itself.
- `a_transfer_that_is_seen_to_move_is_never_cut_off`: "timed out after 7.096s". The real client has
  `the_bytes_of_writes_and_of_reads_count_as_progress`.

The commit's part has `packs_are_small_once_an_upload_has_held_up_the_lease`,
`one_small_pack_goes_ahead_to_find_out_whether_the_link_is_narrow` and
`a_draft_that_keeps_trying_stores_each_pack_once`.

A link that narrows in a burst has `a_link_that_turns_narrow_in_a_burst_of_uploads_costs_no_guest_its_memory` on real processes,
`uploads_wait_their_turn_on_a_link_that_has_turned_narrow`, `a_host_keeps_its_lease_when_its_link_all_but_stops_in_a_burst`, and the scenarios in
`testing/sim/tests/sim/relaying.rs`.

All five reproductions on real processes hold. 16 MiB at 1 MiB/s took 16.2 s, 120 machines at 5 MiB/s
took 11 s, and four hosts at 3 MiB/s sent no byte twice. Beside a suspend of 200 MiB at 4, 2 or 1 MiB/s, no
request for the neighbour was refused.

## Cost

A burst of large uploads takes a round trip or two longer to reach full speed. On a bucket that
suddenly takes seconds for every call, many saves at once take longer than they did. Packs that were cut for a narrow
link take more reads at a cold wake. A transfer that is lost without a word is noticed later, if
others of its size have just timed out. After a second without uploads, a commit of over 4 MiB
takes one write more, and a burst begins again at 4 MiB.

A host that reaches neither the bucket nor any peer looks just like a dead one, and is replaced. No system can do better, and that is [L1060](L1060-narrow-link-and-no-peer-cost-the-lease.md).
`a_host_whose_link_narrows_while_it_is_cut_off_from_every_peer_gives_no_wrong_answer` has what does hold there.

## Attempts to break it

These were made separately, on real processes, against an earlier fix in which witnesses waited for the holder. They are why it was replaced, and the
tests and scripts that they name have gone with it.

- **A link that turned narrow 3 s after a quick suspend cost the neighbour its memory,** at 2 and at
  1 MiB/s. A link counted as quick for 5 minutes, and a burst's high limit was kept for 5 s, or for 5
  minutes if it had ended by holding up a renewal. Both now last 1 s, and both runs hold with no request
  refused. `a_link_that_was_quick_a_moment_ago_is_not_trusted_with_a_burst` had a gap of 20 s between
  renewals without that.
- **A link that turned narrow in the middle of a burst cost the neighbour its memory,** if it kept calls in order in a
  queue with no bound. In one run 40 MiB were in that queue, in packs of 8 MiB. Resetting the connections would not take
  them out of it, and a fixed bound on what is in flight would have to be one pack to hold at 2 MiB/s, which would cap every
  save's speed. So neither was built, and witnesses wait instead. The neighbour now keeps its memory at 2, 1.5, 1.3 and 1 MiB/s,
  in fleets of 3 to 9 hosts, also while 8 more join or 5% of datagrams are lost. At 0.7 MiB/s it does not.
- **A link that narrowed to 1 MiB/s cost the neighbour its memory in two runs of three, on busy cores.** In the one that was traced, the renewal
  began in the middle of the burst. Its first write landed after it had been given up, and its repeats waited behind packs that were sent later,
  whose landing did not count. Now any upload that took over 1 s counts, while a write of the lease is late.
  `uploads_that_began_after_a_renewal_explain_its_repeats_but_only_if_they_are_slow_too` failed without that. The cost is that a host which
  lands slow uploads and no lease is waited for, for up to 58.5 s.
- **Left open: a link that all but stops in a burst.** If one pack takes over 10 s, the host is not waited for. Nor is it if the queue takes
  over a minute, or if its heartbeats wait in the same queue.
  A script showed it at 0.25 MiB/s.
  - No fix keeps the failover too. There the link takes in every pack at once, and answers nothing for 32 s. Until then every host sees just what it
    would if the bucket had fallen silent for the holder, whose machines are promised to others after 7.5 s. A longer wait makes that
    failover as much later, and a narrower link still outlasts it. An operator can make that choice with `--ride-out-s`.
  - An attempt counted the bytes that uploads hand to their sockets as a sign that the link moves. It made no difference, even behind a proxy that read
    the packs in turn at 0.6 MiB/s: the neighbour booted after 13 s with it and without. Probably the sockets' buffers take a whole pack. It was taken out again.
  - It takes something on the path that holds tens of MiB. On a link that `tc` narrowed to 0.25 MiB/s, with queues of 256 KiB to 64 MiB, the
    neighbour kept its memory in all six runs.
- **A host that was cut off from the holder did not wait,** since only heartbeats said that a renewal was held up. At 1.5 MiB/s, a
  witness that was cut off ended the lease, and the neighbour booted elsewhere after 5 s.
  - A witness that hears such a heartbeat now *vouches* for the holder in its own lease, twice a second. A watcher that does not hear the holder reads the
    other witnesses' leases 375 ms before it would end the holder's, and waits while one of them goes on vouching
    (`crates/core/fence/src/watch/vouches.rs`). Nobody vouches for a dead host, so its failover is as quick as it was. This only puts
    endings off, which is always safe, and so the model has no rule for it.
  - The neighbour now keeps its memory. `hosts_that_are_cut_off_from_a_holder_wait_for_as_long_as_its_witness_does` failed without the fix.
    `a_holder_that_dies_while_it_is_vouched_for_is_not_waited_for` and
    `a_watcher_that_does_not_hear_the_holder_waits_while_another_witness_vouches_for_it` guard the failover.
  - It costs format 4, and up to four more reads for each watcher that is about to end a lease. An ending can wait up to 375 ms for
    those, if they are slow or the watcher came late. If a witness dies while it vouches, the ending is up to 1.25 s later.
  - Those reads shifted the schedules of `a_stampede_costs_no_lease_and_holds_up_no_warm_wake`, which then showed an older flaw. A peer that had left one
    call unanswered, and was next wanted 4 s later, counted as overdue before anything had looked for it. So a warm wake waited 38 ms for a read of the
    bucket. It now waits for the first search, as in `a_peer_that_gossip_trusts_is_not_overdue_before_it_has_been_sought`.
- **Left open: a holder that is cut off from all its witnesses, while its link is narrow.** No datagram and no write of its lease gets through,
  so it looks just like a dead host, whose machines must answer within 10 s. Its lease could ask for more time before each burst, but a host that died in
  one would then break that promise. A script showed it.
- **The wait delayed the failover of a host whose bucket refused every call,** if that began in a burst. A tester of this fix found it.
  Its machines were taken after 10.6 to 11.6 s in 9 runs of 12. A write that fails at once was in no queue, so the bytes in flight
  count only while another is late ([H26](H26-one-refusal-ends-the-wait-for-a-narrow-link.md)). All 12 runs then took 7.0 to 7.8 s. Without that,
  `a_host_whose_renewal_fails_at_once_does_not_blame_its_uploads` had the witness wait for 10.75 s.
- **Left open: the same delay if the bucket answers nothing at all.** It took 11.3 s, and 7.7 s before witnesses waited. Until a pack
  lands, such a bucket cannot be told from a narrow link. To wait only 7.5 s would lose the guests' memory wherever a pack takes
  7.5 to 10.5 s, as at 1 MiB/s, which is worse. `known_bug_a_host_whose_bucket_falls_silent_in_a_burst_is_replaced_late` shows it.
- The export at 12 MiB/s still holds, now that its writes are conditional. At 2 MiB/s, 64 MiB were
  imported in 76 s, and exported to a bucket in 99 s.
