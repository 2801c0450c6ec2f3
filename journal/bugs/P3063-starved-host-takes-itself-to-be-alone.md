# P3063. A starved host took itself to be alone, and lost its lease

**State:** fixed

**Found by:** seed 82079897374727 of the simulator, on `a353ee4d`.

## How it showed

A host started on a computer with 1,000 busy threads, beside some 20 peers. An observer ended its lease five seconds later, against `no-false-takeover`.

## Cause

The product was wrong, and the oracle right. A host that is alone records a ride-out of only a term. This one looked for peers before gossip had met any and before
it had listed the leases, and took the empty answers to mean that there were none. Its next look came too late, and one write took it longer than a term.

A host that really had been alone had the same weakness when a peer joined.

## Fix

A host assumes that it has peers until a listing has shown its own lease. And an observer waits 4.5 s longer for a version that has no witness, records only a term and says that
its holder may be starved, unless that holder's port refuses a connection. Witnesses already did so.

## Test

`a_host_that_starts_on_a_starved_computer_does_not_take_itself_to_be_alone` and `a_host_that_was_alone_and_may_be_starved_keeps_its_lease_when_a_peer_joins`
failed without the fix. Two earlier scenarios, which only starved the host and waited for a loss, did not. Nor did 60,000 fresh seeds with `--leases`, which starve nobody.

## Cost

A lone host without `CAP_SYS_NICE` that freezes, or is lost with its computer, is replaced after 7 s and not 2.5 s.
