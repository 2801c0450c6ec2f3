# L3060. An outage that ended for one host first cost other hosts their leases

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

On 18 hosts, the bucket came back to one host 12 s before the rest. Five leases were ended, and 10 of 36 machines answered from older memory.

## Cause

A host asked only its 12 candidates for witness to relay, and those five did not have that host among theirs. Their witnesses did, and declined to relay
because they were relayed themselves. Yet they counted their relayed writes as proof that the holders could have written too.

## Fix

A watcher that hears the holder counts only the time in which it would have relayed for it. Every watcher that may soon end a lease tells its holder of
its own way to the bucket, and a host may ask any peer. [The decision](../decisions/a-way-to-renew.md) has the options.

## Test

`an_outage_that_ends_for_one_host_first_ends_no_lease`, `a_host_keeps_its_lease_while_the_peers_that_it_reaches_are_relayed_by_one_that_it_does_not` and
`no_mix_of_faults_costs_a_healthy_host_of_a_large_fleet_its_lease` failed without the fix. `testing/model/src/relays.rs` has the rule.

## Cost

A host that is heard, and that none of its witnesses can relay for, keeps its machines unserved for as long as that lasts. The offer is a new datagram, and waits for format 8.
