# L3061. A host that reached only its own zone lost its lease

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

One of 18 hosts lost the bucket and the other two zones for 15 s. All its running machines answered from older memory, though it reached five healthy peers throughout.

## Cause

The peers that it asked to relay were its 12 candidates for witness, which are chosen from other zones first.

## Fix

The search for a relay covers the whole fleet, in waves that grow fourfold whenever one meets silence. [The decision](../decisions/a-way-to-renew.md) has the options.

## Test

`a_host_that_reaches_only_its_own_zone_keeps_its_machines_memory` and `any_one_peer_of_eighty_is_enough_to_keep_a_lease` failed without the fix.
The simulator's oracle now demands this of any healthy peer in reach, and not only of witnesses.

## Cost

In an outage for all, a renewal probes 24 peers, and not 12. Wider searches are limited to 200 probes a second, after a burst of 2,000.
