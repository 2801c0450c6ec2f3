# P205. A host with a flaky path to the bucket lost its lease, though one peer could relay for it

**State:** fixed

**Found by:** one of some 20,000 fresh seeds of the simulator, on `2de6b649`.

**Reproduction:** lost/relay-that-loses-the-bucket-costs-a-lease

## How it showed

A host lost the bucket, and a second one lost it just afterwards. The first one's lease was ended, though a third could have renewed it. A separate test of
stated limits showed that with default flags, and four more seeds broke `no-false-takeover` on `4f9b157d`. One of those was [P590](P590-stopped-relay-creates-an-abandoned-lease.md).

## Causes

- **Seeds 82982114695768 and 82982114696958, and the real hosts.** A renewal went only to the first peer that was willing. A peer takes a second to learn that it has lost
  the bucket, and is willing until then. The next renewal, which would have asked another, came after the term was over.
- **Seed 174066307184218.** A peer's write landed, and its answer was lost. The holder's own calls took 5 s each, and no other peer relayed. It waited for a
  refusal before it read its lease, and so needed two and a half calls where its ride-out allowed one and a half.
- **By reading.** A write that a host made in time for a peer counted as proof that its own way was well. So the repeat of its own lost write went to no peer.

## Fix

The next peer is asked too after 150 ms, and the first answer counts. While peers relay for it, a holder reads its lease whenever it repeats a write, and has 12 s for the next. Only its own
renewals show that its way is well. [The decision](../decisions/relaying.md#asking-more-than-one-peer) has the options.

## Tests

`one_healthy_peer_is_enough_though_the_others_lose_the_bucket_just_as_they_are_asked`, `a_host_that_loses_the_bucket_a_witness_and_its_first_relay_keeps_its_lease`,
`a_very_slow_host_keeps_its_lease_though_a_relayed_renewal_lands_unheard`, `an_observer_waits_longer_for_a_relayed_version_but_only_until_its_holder_is_found_gone`
and `no_mix_of_faults_costs_a_healthy_host_its_lease`.

## Cost

A relayed renewal is sent once more for every 150 ms that the bucket takes over it, up to 12 times. A host that has lost the bucket, and then all its
relays, may be replaced after 12 s rather than 7.5 s.
