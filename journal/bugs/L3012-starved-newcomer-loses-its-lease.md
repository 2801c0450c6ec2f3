# L3012. A host that is starved just after its start loses its lease

**State:** open

**Harm:** low

**Found by:** seed 76788045861492 of the simulator, which the gate had kept since L22. It passed until other fixes shifted its schedule.

## Cause

By reading, a lease's first version records only a term, and never says that its holder may be starved (`LeaseRecord::first`). So the longer wait of [P3063](P3063-starved-host-takes-itself-to-be-alone.md) does not apply to it.
In the seed, 1,000 busy threads began 0.2 s after the host had taken its lease, and it claimed a machine before it could renew.

## What was tried

No fix has been tried yet. The first version could take `may_starve` from the host, as every later one does.

## Known issue

If a host without `CAP_SYS_NICE` is starved of CPU before it first renews its lease, that is ended after 2.5 s and not 7. A machine that it has taken by then goes back to saved state.
`testing/blackbox/known-bugs/run L3012` shows it.
