# Every host wiped at the peak

## The problem

When all 400 hosts were lost and wiped at the peak, 207,000 requests were never served, and wakes had a p99 of 35 s. The target is first answers within 10 s, and that
half of the bucket's bandwidth goes to bytes that answered wakes touched. Nothing measured that share.

We reproduced it with 8 hosts of 450 machines. They were forks of 16 parents, each woken six times first. All hosts were killed and wiped under the reference load, and the bucket
came back with `--max-mib-s 28`. Clients retried after 0.5 s, for 30 s. All runs are of debug builds, on a shared computer with a load average of 80 to 200, two at a time side by side.

| | first pair: `18303d2` | `6c0f8e8` | second pair: `6c0f8e8` | **and sleeps give way** |
| --- | --- | --- | --- | --- |
| guests running after 5 s | 1 | 36 | 54 | 62 |
| requests never served | 275 | 165 | 264 | 106 |
| refusals | 37,000 | 52,000 | 52,000 | 40,000 |
| those that took over 5 s | 1,882 | 646 | 589 | 373 |
| the last wake was shed after | 62 s | 60 s | 58 s | 55 s |
| MiB read and written until then | 1,399, 314 | 1,384, 273 | 1,373, 232 | 1,363, 159 |
| the share that was used | not counted | 56% | 57% | 61% |

The count of requests that were never served is noisy, as the two runs of one build show. There are more refusals when each is quicker, since its client comes back sooner.

**Machines with data of their own only just reach half.** Three hosts of those, each woken eight times first, had a share of 49% at 14 MiB/s, and 568 requests were never served. A wake read 2 MiB to use 1.
Its overwritten chunks lie singly among the live ones, so skipping them would take a call for each.

**We expected to find much waste, and there was little.** The old build read the same bytes, so its share was probably over half as well. Nothing was read twice, and reads
for compaction and prefetching came to under 2 MiB. The time that recovery takes is the working sets divided by the bandwidth, and we shortened it by only a tenth.

## The measure

`roost_cold_wake_used_bytes_total` counts, at a guest's first answer, the pages of its working set that this wake fetched, without the neighbours that are only guesses. It adds one
page for each miss. A parent's chunk counts once for each host. The working set is what the machine's last wakes touched. So the count is too high for a request that
touches only four pages of it, as the first request does for a machine that was awake when its host died.

The rest of the bandwidth goes to guesses, to the dead chunks that lie between live ones, and to sleeps.

## What changed

**A slow start.** Each host began with 16 MiB of cold wakes in flight, and hedged them too. They all advanced together, and none ended for seconds. With 1.3 MiB/s for each host, no guest ran
for the first 10 s. A host now begins with 4 MiB, or more if the bucket is distant, and doubles that with each quick round. On a healthy bucket a herd should take two rounds longer. We did not time that.

**The wait is foretold from throughput.** It was worked out from the latency of the last few wakes. Forks differ a hundredfold in what they read, and whenever the last few were small
the queue filled to four times its bound. Those wakes were refused after 8 s. In virtual time (`cargo test -p roost-chunks after_a_wipe -- --nocapture`):

| | before | with both changes |
| --- | --- | --- |
| the first large wake ends after | 10.4 s | 3.1 s |
| the longest wait, once the overload has lasted 20 s | 9.6 s | 5.0 s |

We had guessed 3 s and 5 s as that test's bounds before running it. The first was missed by 0.08 s, and both were then raised to 5 s and 7 s. A [review](../reviews.md) brought them back to 3.2 s and 5 s.

**A takeover is shed if its wake would be.** It used to spend its calls on the bucket and a row of gossip first, and then refuse.

**Sleeps give way.** As machines warm up, their sleeps take a fifth of the bandwidth. At first we only made them [go one at a time](riding-out.md) while cold wakes queue, which is `6c0f8e8`.
Now each also waits for up to 20 s, in which a popular machine's next sleep often replaces it. The price is that a second crash in that time loses more memory.

## What is left

- About one refusal in a hundred still takes over 5 s. A herd that arrives before any wake has ended is queued whole, because nothing is known of the bucket yet.
- A wake goes on after its request's deadline. Its client is back in half a second and finds the guest, so we left that.
- None of this has run on 400 hosts.
