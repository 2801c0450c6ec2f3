# Telling a distant bucket from a swamped one

## The problem

The limiter's targets went by the lowest latency that a host had ever seen, so a bucket that became slow was taken for swamped ([P1580](../bugs/P1580-slower-bucket-is-taken-for-swamped.md)).
An earlier fix believed any renewal that met none of the host's own work. It was undone, because a resting host then takes its peers' queue for distance, and adds to it.

One host cannot tell the two apart by looking: either way its calls are slow, whatever it sends. They differ only in what happens when the fleet sends more.

## The choice

`Distance` is the one estimate, from which the targets and `call_latency` come. It rises **on trial**.

| | Rule | Why |
| --- | --- | --- |
| It rises | to the slowest of three small calls in a row, if each was slow, took under 1 s, and the host had at most four units of each kind of work in flight throughout | A limit that misses its target falls to about three, so a busy host gets there too. |
| A call does not count | if it met uploads, and took twice what a renewal takes alone | That is the host's own link. |
| The trial fails | if under the host's work the latency doubles, or a call takes over 1 s | All hosts see that at once, so all go back together. |
| The next may begin | after five minutes | A failed trial has cost a burst at a store that is swamped. |
| It falls | when calls are quick again | |

A failed trial leaves a host as it was before this change. So does an outage that meets a trial under load, and so does a bucket whose tail passes 1 s.
A burst of large wakes that meets the slowdown at its very start is partly refused before the trial begins.

| Option | Result |
| --- | --- |
| The lowest latency ever | A simulated failover of 120 machines at 0.6 s a call took 22.8 s. |
| Any unloaded renewal, for good | 7.7 s. But in a swamped fleet with 20 resting hosts of 40, calls took 2.7 s. |
| The lowest latency of the last seconds, as in BBR | *By reasoning:* a swamped fleet holds its latency at the target, which would then rise without end. |
| **The same as the second, on trial** | The failover is in time, and the slowest call of that fleet's third minute is 0.6 s, as without any fix. Its first trial does cost a burst, which that test does not look at. |

At first only the work that was in flight at a call's end counted. A burst was then often over before the renewal that it had delayed, so no trial failed, and calls took 2.4 s.

## What was not merged

A review counted five judges of the link, and proposed one. The other four measure other things: `Throughput` foretells a queue's wait, `Link` says whether uploads hold up the lease,
`Landed` sizes a step of a save, and `is_bucket_behind` counts late sleeps. `Distance` replaces only `Baseline`. Making a deferred sleep the lowest class of `Turns` has not been tried.
