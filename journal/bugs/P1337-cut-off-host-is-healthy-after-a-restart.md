# P1337. A host that is cut off takes clients for a while after a host of the larger group restarts

**State:** open

**Found by:** a separate test of the operator's tools.

## Known issue

If a host of the larger group restarts during a cut, the `/healthz` of a host that is cut off may be 200 for about half a minute. Its clients get 503 meanwhile.
`known_bug_a_minority_soon_sends_its_clients_away_again_when_the_larger_groups_caller_restarts` shows it.

## Cause

The host rightly takes clients once the lease that showed the larger group falls silent. It is slow to find that group again. That took about 9 s on real hosts, and once 31 s in the simulator.
By the code, two waits add up. A new caller's lease is read only once its holder is on the roll. And `Minority` shares the wait of a resignation, which is up to 15 s after a long cut.

When the host that is cut off restarts itself, it is healthy for 1 s in the simulator, which is the time that it takes to see a larger group twice.

## What has been tried

Nothing has been built. `Minority` could list the leases when the one that it watches falls silent, and have a short wait of its own.
