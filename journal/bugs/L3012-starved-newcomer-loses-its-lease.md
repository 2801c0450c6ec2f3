# L3012. A host that is starved just after its start loses its lease

**State:** fixed

**Found by:** seed 76788045861492 of the simulator, which the gate had kept since L22. It passed until other fixes shifted its schedule.

## Cause

A lease's first version records only a term, and never said that its holder may be starved (`LeaseRecord::first`). So the longer wait of [P3063](P3063-starved-host-takes-itself-to-be-alone.md) did not apply to it.
In the seed, 1,000 busy threads began 0.2 s after the host had taken its lease, and it claimed a machine before it could renew.

## Fix

The first version takes `may_starve` from the host, as every later one does.

## Test

`a_newcomer_that_may_be_starved_keeps_its_lease_before_it_has_renewed_it`, and the seed.

## Cost

A host without `CAP_SYS_NICE` that freezes within 0.6 s of taking its lease is replaced after 7 s and not 2.5 s.
