# L14. A slow bucket cost a living host its guests' memory

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

On 400 hosts, a host whose writes to the bucket timed out lost its lease, and its running machines
went back. Four reproductions on real processes showed the same.

- One host's calls each took 1.1 s. After 7.5 s the others took its machines.
- With no fault, a host's own uploads filled its link, and its renewals waited behind them.
- Four hosts could not reach each other, and the bucket took 0.6 s for all.
- Only the acknowledgements were late. The lease was then never live and never ended, so its machines
  were refused everywhere for as long as that lasted.

## Cause

- A call on a lease was dropped after 1 s, though it may have landed. The next write was then refused,
  and the holder needed a read and a third write, each within 1 s.
- A read that showed the holder's own write gained it the ETag and no time.
- A host without witnesses recorded a ride-out of 2.5 s, which one late write used up.
- A host whose lease had lapsed neither judged itself slow nor saved anything.

It was also seen once behind an overloaded proxy, where two hosts lost their leases just after a fault
that had struck all. The simulator shows how that can be: a write lands unseen in the fault, and for
some hosts calls then take just over 1 s while the backlog drains. Such a host never hears the refusal,
so it never learns the new ETag, and none of its writes can land. The others get through, and end its
lease. That fits what was seen, but the run left no record that could confirm it.

## Fix

The model was changed first. It has the new worlds `late_answers`, `out_of_touch` and
`living_holder_out_of_touch`, and the rule `CountLateWriteFromItsOwnSend`.

- A late write is joined by another on the same ETag, and its answer is awaited for 8 s. Whichever
  lands counts from its own send, whether an answer or a read shows that (`lease/own/renewal.rs`).
- A host that has peers but no witness records up to 7.5 s, and answers for as long.
- When a renewal has failed for half the ride-out, and again at the lapse, running guests are
  committed. That is left out while the peers' renewals fail too.
- A host whose lease lapses in three late renewals in a row resigns to prompt peers, and can save its
  machines for that while lapsed. No call times out in less than twice what a renewal takes.

Three things of the same cause were found on the way. A host with a slow bucket could not take a lease
at all. While the bucket took over 1 s for all, no dead host's lease was ever ended, and now it is after
20 s. And if a host died during a write, its witnesses saw that version up to 0.6 s later, which could
take a failover just past a test's 3 s. They now read after the first heartbeat that is missed.

What remains is a host whose writes stop arriving for a whole ride-out, commits too. It is kept from
the bucket for longer than its lease, and cannot be told from one that has lost it.

## Tests

The simulator has a new fault that makes every call of one host, or of all, take the same long time.
Any one failed or slow call used to excuse a lost lease. Now the calls must have cost the holder all the
time that it had, and slowness counts for only one write and one answer.

| in `testing/sim/tests/sim/slow_bucket.rs` | without the fix |
| --- | --- |
| `a_host_whose_every_call_is_slow_keeps_its_lease_and_goes_on_answering` | "host-2 is healthy, but Ended" |
| `hosts_that_are_each_alone_keep_their_leases_while_the_bucket_is_slow_for_all` | 2 leases ended |
| `a_host_whose_bucket_stays_slow_after_an_outage_for_all_keeps_its_lease` | 1 lease ended |
| `a_host_whose_bucket_is_too_slow_to_keep_its_lease_live_hands_its_machines_over` | its lease was taken |
| `a_host_that_loses_its_lease_to_a_slow_bucket_has_saved_its_guests_first` | 2 memories lost |
| `a_dead_hosts_lease_is_ended_even_if_the_bucket_stays_slow_for_all` | never ended |
| `a_host_can_join_while_its_bucket_is_slow` | never ready |

`a_lease_stays_live_on_writes_that_are_only_ever_seen_by_reading_them_back` found the lease lapsed.
All four reproductions on real processes hold.

## Cost

- A host that dies while it reaches none of its peers is replaced after 7.5 s, and not 2.5 s.
- While the bucket does not answer, a host holds up to 8 connections for its lease, and not one. On a
  slow link it sends one write a second besides those that land.
- A host that alone loses the bucket for about 4 s pauses each running guest for a capture.
- No format has changed.

## Attempts to break it

These were made separately from the fix.

**The lease's safety held.** Reading found no way to answer after a lease can have been ended. On real
processes the owner's lease calls were delayed by 6.5 to 12 s, on the way there or back, with and without a
partition. In the seven runs in which its machines moved, its last answer came at least 0.4 s before the new
owner's first, and no memory was lost.

**A failover stayed within 10 s.** It took 2.4 to 2.7 s for a host that died just after its only peer had
joined, and 7.2 to 7.9 s for one that died in a partition, also with `--ride-out-s 55`. When every call of the
survivors took 0.8 s it took 6.7 s. At 1.2 s it took 29 s, because of the wait of 20 s.

**Two things broke, and are fixed.**

- In a fleet of two, a host whose answers were 7.4 s late stranded its machines for all 75 s of the run. Its
  lease was never live and never ended, and it could resign only to a majority of prompt hosts. A third is
  now enough for such a host. `a_host_whose_lease_is_never_live_hands_over_even_if_most_hosts_are_not_prompt`
  failed without that. On real processes the machines now move after 43 s, with their memory.
- The simulator's seeds 110064254835073 and 82877098083912 had a host exit on SIGTERM with a machine unsaved.
  Its create had been answered late, after the host had found nothing to save, and a command that waited for it
  began a commit. A leaving host now saves again until nothing is left. Without that,
  `a_leaving_host_waits_for_the_commits_of_a_machine_that_it_comes_to_own_late` broke `back-only-on-crash`.

**Two waits were shortened later.**

- Even a third was too many: with one prompt host in five, machines were stranded. One prompt host is now enough, if it has room for
  the machines of all the slow ones. The test that showed it is now `machines_are_handed_over_while_only_one_host_in_five_is_prompt`.
  The cost is that more load can land on few hosts, up to their slots.
- A witness that hears no heartbeat no longer waits 20 s on a slow bucket, but for six of its own writes, and at least 7.5 s.
  `witnesses_end_a_dead_hosts_lease_sooner_than_others_would_on_a_slow_bucket` tests that. The cost is that a living host whose
  heartbeats stop while the bucket is slow for all has that long to land a write, and not 20 s.

**What is left.** With answers 5 to 8 s late, machines went unserved for 14 to 37 s before they had moved, and they stay where they are if the
prompt hosts lack room. When every call takes 1.2 s, the simulator has the lease end after 10.8 s and the first answer come after 16.4 s. The calls that follow the
ending take 5.6 s, and reading and ending the lease 2.4 s, so even a wait of one term would miss the 10 s.

**Changed tests.** `holder/tests.rs` only follows a renamed method, and `tests/fence/main.rs` only gains a fault.
The excuse in `oracle/leases.rs` is narrower than before: it still needs a hindered call, and now enough of them.

The late failover loses nothing, and is followed in [P1583](P1583-large-failover-on-a-slow-bucket-is-late.md).
