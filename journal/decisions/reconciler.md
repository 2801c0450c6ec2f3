# One reconciler, and no path that only large fleets take

## The problem

Rows were read from the bucket again by the index audit, the rebuild, the search for deleted volumes,
the search for lost rows and rescue. Each had its own loop, and they had three different rates.

The code also asked in six places whether the fleet was small: up to 16 hosts in the node, and up to
32 in gossip. The simulator drew fleets of 1 to 5 hosts, so no random fault had ever met a shard
snapshot, a listing by shard or a relay. The step showed in the figures too: an idle fleet of 16 hosts
made 96 calls a minute apart from its leases, and one of 17 made 800.

## What was done

The simulator came first. One seed in ten now draws 6 to 40 hosts, and `--hosts` fixes the size. On
the old code, 2,000 seeds and 250 more of 24 hosts all passed. We had expected some to fail.

`node/src/reconcile/reconciler.rs` has one queue, one rate limit and one lookup. The index scan, gossip
and rescue only queue names. A name whose row changes while it waits is dropped.

| The choice that went by size | Now |
| --- | --- |
| list the whole index, or each shard | One listing skips to the next wanted shard after each page. |
| keep shard snapshots, or not | A shard has one if it has 8 machines. |
| read everything before being ready, or nothing | Each shard is checked by the first 16 hosts in its ranking, within 12,000 lookups for the fleet. |
| scan first after 20 s, or after 4 s | It is always 4 s. |
| push to each host, or through relays | A push always names groups. A small fleet has more groups than hosts. |
| send a new member a digest, or not | A host does so with a chance of 32 in the size of the fleet. |

## Options that were argued over and not built

- **Always list by shard.** One host alone would make 256 listings every 20 s where it made one.
- **Never wait for the rebuild.** A small fleet would be ready with an incomplete list.
- **Always read everything.** At 180,000 machines, each of 400 hosts would list 180 pages.
- **Always use about √n relays.** Three hosts would have one group, so one dead host would hold up
  every push until anti-entropy made up for it.

## Figures

These are from the simulator, with one seed each, and leave out the calls on leases. A wipe restarts
every host at once with no replica. "Listed" means that every host lists every machine.

| Hosts | Machines | Idle calls a minute | Ready after a wipe | Listed after a wipe | Calls until listed |
| --- | --- | --- | --- | --- | --- |
| 3 | 50 | 18 → 17 | 1.9 → 1.8 s | 1.4 → 1.4 s | 112 → 112 |
| 3 | 3,000 | 36 → 36 | 2.9 → 2.0 s | 2.4 → 1.6 s | 6,018 → 637 |
| 16 | 500 | 96 → 94 | 2.1 → 1.9 s | 1.6 → 1.4 s | 1,064 → 1,064 |
| 17 | 500 | 800 → 103 | 1.3 → 1.9 s | 7.0 → 1.4 s | 1,933 → 1,068 |
| 40 | 4,000 | 897 → 430 | 1.3 → 2.1 s | 7.5 → 1.6 s | 2,763 → 549 |

On an empty bucket, the time to a fleet's first call or fault, as a mean of 100 seeds, went from 0.73
to 0.68 s with 3 hosts, stayed at 1.29 s with 16, and went from 1.18 to 1.37 s with 30.

With 400 hosts and 18,000 machines (`examples/mass_failure.rs`), a wiped fleet was listed after 6 s
where it had taken 9, and the p99 wait of requests was 2.66 s both times. The busiest second had 7,600
calls where it had had 2,700.

## What it costs

- A fleet of more than 16 hosts is ready later after a wipe. A host waits 10 ms for each host that it
  knows, so that it does not take the shards of those that it has yet to meet, and then reads its shards.
- A small fleet with more than about 2,000 machines now writes shard snapshots when its rows change.
- The code did not shrink. The reconciler's queue is new, and its tunables are explained.

## What we got wrong

A tidier formula for the rate of rescue dropped an integer division, and so raised the rate of a fleet
of 400 from about 350 to 500 takeovers a second. The run above showed it and includes it. The old rate
was then put back.
