# Backing off by call, by folder and by host

[The manual](../../docs/internals/store.md#when-the-store-turns-calls-away) has the rules. This is how they came about.

## The problem

A host had [one rate limit](bucket-budget.md), and every refusal cut it by 30%. One throttled volume therefore cut a host off from the bucket
([P1862](../bugs/P1862-one-throttled-folder-starves-a-host.md)), and a race on one key slowed it ([P2060](../bugs/P2060-conflict-slows-a-host.md)).
But that limit is what keeps leases alive when a store really is overloaded, since it leaves the store almost nothing to refuse.

Amazon gives 3,500 writes and 5,500 reads a second for each partitioned prefix, answers `SlowDown` while it adds partitions, and says to send a write again after a 409.
It does not say where the partitions are, nor how often it refuses a call that is within the limits.

## Options

All figures are from the store's tests in virtual time, with one seed for the stampede and five for chance.
*Stampede* is the share of renewals that a swamped store refuses, when 1,000 machines in as many folders wake on 2 or on 100 hosts, and the longest gap in a lease on 100. A term is 2.5 s.
*Chance* is the worst p99 of 200 writes a second, of which 5% or 10% are refused at random. It is 77 ms with none.

| Refusals tolerated for each call taken | Excess that cuts: at first, and under a limit | A cut leaves | Stampede: 2 hosts; 100 hosts; gap | Chance: 5%, 10% |
| --- | --- | --- | --- | --- |
| none, as before ([one folder](bucket-budget.md)) | any | 0.7 | 2%; 1%; 0.9 s | not run |
| 1/8 | 3, 3 | 1 less half the share, as in DCTCP | 51%; 47%; **3.2 s** | 82 ms, 122 ms |
| 1/8 | 3, 3 | the same, and at most 0.7 | 7%; 44%; **3.5 s** | 138 ms, over 240 ms |
| 1/8 | 3, 1 | the same | 3%; 7%; 1.3 s | **257 ms** |
| 1/6 | 3, 1 | 1 less the share, from 0.5 to 0.7 | 13%; 4%; 1.1 s | 138 ms, 487 ms |
| **1/5** | **3, 1** | **the same** | 6%; 5%; 1.2 s | 78 ms, 136 ms |
| 1/4, and a folder counts for two refusals | 3, 1.5 | the same | 50%; 10%; 1.5 s | 78 ms, 83 ms |

On real processes, in one run of `scripts/bench throttle` with a development build on a busy computer, cold wakes' p99 was 158 ms with 5% of calls refused and 149 ms with none.
Volume writes' p99 was 201 ms beside a throttled volume, and 255 ms before. In the simulator, cold wakes' p99 is 1.07 to 1.16 times the usual.

## What we guessed wrong

- **That a cut in proportion would do by itself.** Small cuts hold the fleet's rate just at the store's limit, so the store never has a call to spare, and refuses half of all renewals. A cut has to leave slack.
- **That one threshold would do.** Each of 100 hosts makes ten calls a second, and needs most of a second to see four refusals. So a host that is limited already cuts at the second.
- **That a folder should be refused several times before it stops counting against the host.** That helps the stampede a little. But 30 throttled folders then held other folders' writes for 8 s, and not for 1 s.
- A refused call could go to the back of its queue. That took the 1 s to 0.7 s and showed no other clear gain, so it keeps its place.

## What it costs, and what is left

- A swamped store refuses more renewals than before: over five seeds, from 2% to 22% by the fleet's shape, where it was under 2% in one folder. Each is repeated in about 0.1 s, and the longest gap is 1.24 s.
- **At 20% of refusals by chance, a host takes the store for overloaded,** and no longer carries 200 calls a second. Only a trial could tell the two apart.
- A throttled folder's wake still keeps its place among the host's cold wakes while it waits.
- Reads and writes share the host's limit, though S3 counts them apart.
- Nothing has run on S3 itself.
