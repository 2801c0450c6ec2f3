# Mass recovery

## The problem

With 400 hosts, 40 killed at once gave a p99 of 33 s. A wipe of all of them at peak served 4% of the load,
and over half of the bytes that the bucket sent were for reads that had timed out ([scale.md](../runs/running-400-hosts.md)).

[The budget](bucket-budget.md) answers `SlowDown`. But a bucket that is short of *bandwidth* refuses nothing.
Every transfer gets slower, all pass their time limit together, and each begins again from its first byte.

One computer shows it, with 8 hosts and a bucket of 40 MiB/s. These are single runs on a shared 32-core machine
that was busy. *Before* is `56ce428`, and *after* is `54d8830` or a build just before it.

| `scripts/wakes` with | | before | after |
| --- | --- | --- | --- |
| `all-wiped`, 30 s: 1,200 machines with their own data | wakes served | 4 of 1,200 | 1,699 of 1,730 |
| | a refusal's median wait | | 0.7 ms |
| | warm wakes meanwhile, p50 | none | 3.1 ms |
| `all-wiped-forks`, 40 s: 3,600, mostly forks of 16 | wakes served | 40 of 2,325 | all 2,406 |
| | their p99 | never | 3.9 s |
| | read for each wake served | 44 MiB | 0.26 MiB |
| `half-killed-few-bytes`, 40 s | the dead hosts' machines, p50 and p99 | 10.2 s, 18.5 s | 1.0 s, 3.9 s |
| `half-killed-few-calls`, 40 s: 500 calls a second | the same | 2.8 s, 18.1 s | 2.4 s, 15.1 s |

At `77c8e30`, in a debug build, the first row served 1,833 of 1,856 wakes, and the second all 2,355 with a p99 of 3.0 s.
No run lost a lease or gave a wrong answer. The first and the last row ask more than the bucket has.
So the lost leases of the large run were not reproduced here: this bucket lets small calls pass its cap.

## Nothing is read twice

**A read that moves is not timed out,** and one that breaks goes on from where it was. No window can do this
job. When 400 hosts each want one copy of the same object, each has one read in flight, and it takes 6 s.
That is very likely why a fork's first wake was once refused for two minutes.

**A host remembers what lay at the places that it has read** (`prefetch/wake.rs`). A cold wake reads by place, before
it has the map, so it could not tell that a parent's pack was in the cache already. Now it leaves out the slots
whose chunks are cached, and joins reads that are under way. That takes 8 bytes a slot, and 2 MiB at the most.

A first try kept one witness chunk for each ancestor's pack. It did not know of reads in flight, which is
where a herd is, and had to guess which packs were ancestors'. Reading the map first would be exact, but
adds a round to every cold wake. Neither was measured.

**A hedge is a race to the first byte.** I first only stopped hedging once wakes had become slow. But a herd has
hedged before any of it ends: in a test, 200 hosts took 365 copies of one parent. Now the loser of a large read is
cancelled when the winner begins, and they take 200.

## Wakes go in whole, at the bucket's pace

A `Sluice` is a queue in front of a window. The window is in bytes, and follows the time that a whole wake's reads
take: over a round it shrinks to what would have met 400 ms, or up to doubles. Two wakes always go. A wake is
refused at once if its turn would come after 8 s, or after 2 s once the queue has stood for 10. So a herd is served
whole, and lasting overload gets quick refusals. While it is not calm, nothing is hedged or gleaned.

In virtual time (`cargo test -p roost-chunks recovery -- --nocapture`), under three times the wakes that a link can
feed, 99.9% of the link went to wakes that were served, each within 3.3 s, and refusals took no time.

Considered and not built:

- *A fixed window.* It was there: a quarter of the cache, 32 to 512 MiB. A host's share of the large run's bucket was 7 MB/s.
- *A window for each call, in the budget.* All wakes would advance together and end late, and a call cannot refuse a wake.
- *A rate that the hosts agree on.* Nobody knows the bucket's capacity, and the delay tells each host for nothing.

**Takeovers have a sluice too,** since they are most of the calls. Simulated, with 1,000 orphans asked for at once and 250
calls a second (`a_stampede_too_large_for_the_bucket_is_served_at_its_pace`):

| served after | a tenth | half | all |
| --- | --- | --- | --- |
| all at once | 23.5 s | 31.8 s | 38.3 s |
| **in turn** | 9.9 s | 23.6 s | 41.1 s |

The last is later, probably because a refused client waits a second. Most are served much sooner.

**And so have writes over 512 KiB.** I had not planned that. My first two runs of the old build failed in set-up, when 128
first sleeps timed out together. How far a write has got cannot be seen, so it has to be kept from being slow.

**A distant bucket is not a swamped one.** At first the 400 ms were fixed, and that made a cliff. The targets now stretch, up to
eightfold, with how slow the host's lease writes, or its reads of leases and log entries, have been at their best. Single runs of
`roost bench --hosts 2 --load 3 --cold --warm-up-s 0 --seconds 12 --get-ms 400 --put-ms 400`:

| | cold wake, p50 | p99 | refusals | never served |
| --- | --- | --- | --- | --- |
| `ea8e327`, which has no sluice | 0.55 s | 1.8 s | | |
| fixed targets | 12.4 s | 34.5 s | 5,499 | 108 |
| **stretched** | 0.55 s | 1.5 s | 0 | 0 |

With `--get-ms 400 --put-ms 50`, one run of `cfc56d5` had a p50 of 0.50 s, a p99 of 0.99 s and no refusal.

## The 3% of cold wakes in a healthy fleet

We had guessed that forks reached pages of their parent that the host had not read. A log of the reads showed
otherwise: it was slot 0 of the forks' *own* packs, each time. That is the page with the probe's counter, which is the same in
two forks that have served equally many requests. When one overwrote it, the cache dropped it early, for both.

Now a chunk that is written while it is cached already counts as shared, and leaves only by age. Any two
guests with a page in common had this fault. Before, 96 of 3,684 wakes were cold in `roost bench --hosts 2 --load 6
--parents 16 --seconds 40`, and the p99 of all wakes was 38 ms. After, none of 3,779 and none of 3,808, in two runs of 25 s at 10× load.

## Limits

- Page faults of running guests, and small writes, pass no sluice. They are bounded by the wakes that were let in.
- Nothing has run on Amazon's S3.
