# 600 hosts with a slow computer, a lost zone and a rolling restart

These questions were written before the run.

## Why it takes many computers

One computer carries about 30 hosts at this weight. It has one kernel and one network, so no part of it can be slow as a computer is. The collapse below needed some 600 peers,
and [neither the simulator nor 24 real hosts reproduced it](../decisions/slow-computers.md). A lost zone's backlog and a newcomer's copy of the replica both grow with the number of machines.

## The questions

The figures of `51536816` are from one run on uneven virtual computers, whose hypervisors withheld 15% of the time at the median.

| | Question | `51536816` | A good answer |
| --- | --- | --- | --- |
| 1 | **Does one slow computer still cost guests their memory?** The fix rests on an inference. | With 41% of its time withheld, its six hosts lost their leases and 855 guests. | No state is lost on a living host, with half or nine tenths withheld. |
| 2 | Does it spoil the waits of other machines? | 14,620 refusals in 20 s, and two requests never served | None is unserved, and wakes are as usual from 20 s on. |
| 3 | How long do a lost zone's machines wait, and for what? | 9.96 s at p99 in the first 10 s, with 3.1 listings for each takeover | 5 s |
| 4 | Do healthy hosts still resign while the zone is away? | 33 did. | None does. |
| 5 | How much memory does a host take then? | 565 MB | 400 MB |
| 6 | How soon is a host ready that returns empty? | after 15 to 80 s | within twice the 10 s of CPU that its copy takes |
| 7 | What does a rolling restart cost requests, and how long does a batch take? | not run | None is unserved, the p99 is within 2 s, and no state is lost. |
| 8 | Where does the time go in each phase, and why are the last ones last? | not measured | a table |

## The job

It has 600 hosts in three zones with 2.4 million probes, and 60,000 requests a second of which a sixth wake. The computers are as in the last run: 99 of 8 cores for hosts, 42 of 4 for the bucket, and 24 of 4 for the load.
Fewer would measure the computers, since the busiest of each role was then over 80% busy.

    scripts/scale job ... --hosts 600 --zones 3 --machines-per-host 4000 --traffic agents --at-once 100 --phases main --within-s 1320 \
        --bucket-arg=--max-prefix-writes=3500 --bucket-arg=--max-prefix-reads=5500

The slow computer comes first, so that its answer survives whatever follows. The rolling restart comes last, since it can be shortened.

## What the job cannot show

- The slow computer's hosts and guests are stopped by signals, and its packets to other hosts are dropped meanwhile. Its kernel goes on running, so it is spared the work that a real one has to catch up with.
  The computers that their own hypervisors slow are the other test of question 1, and the report names them.
- The rolling restart takes a quarter of the hosts, 30 at a time. It begins while the lost zone is still being refilled, and waits for `settled` for only 45 s. So it is harsher than [the guide's](../../docs/guide/upgrading.md).
- The guests are probes. No Linux guest is run.

## What it showed

It ran once, on 10 January 2027 from 22:42 to 22:59 UTC, on `f7227ca4` with test hooks. That build has the new queue for guests and no shedding, but not [the one mover](../decisions/one-mover.md). [The whole report](scale/600-hosts-under-faults.txt) is kept.
The computers were virtual and uneven: their hypervisors withheld 6 to 9% of the time at the median, and 57 to 72% at worst. Tunnels between them took a tenth of the hosts' cores. So no figure compares with one from a quiet computer.

**None of 36.7 million answers was wrong,** and 1,863 were undecided. Every volume was read back whole. No living host lost a guest or its lease.

| | Answer | Good |
| --- | --- | --- |
| 1 | No state was lost, with half or nine tenths withheld. The hosts resigned, and peers dialled them 0 and 10,273 times. | yes |
| 2 | Other machines' wakes kept their p99, at 229 and 156 ms. With half withheld its own machines had left in 14 s. With nine tenths they waited until the fault ended: 29 s at p99, ten requests were never served, and nine refusals took 10 to 20 s. | in part |
| 3 | 7.5 s, with 2.9 listings for each write. None was unserved. | no |
| 4 | Three did. | nearly |
| 5 | 388 MB on the median computer, and 573 MB at most. In the rolling restart one took 667 MB. | no |
| 6 | Half in 20 s, 90% in 34 s, and the last in 56 s. | no |
| 7 | None was unserved, the p99 of all requests was 418 ms, and no state was lost. But machines that moved had a p99 of 8.9 s. Two of the 150 hosts were not ready again when the phase ended. | in part |

## Where the time went

Waits are in ms. The shares are of the hosts' computers during each fault, and include the tunnels.

| | No fault | Half withheld | Nine tenths | Zone lost | Restart |
| --- | --- | --- | --- | --- | --- |
| All requests: p50, p90 | 7.6, 38 | 9.2, 48 | 8.7, 37 | 12, 123 | 11, 76 |
| … p99, last | 156, 852 | 205, 6,820 | 541, never | 1,250, 14,940 | 418, 26,740 |
| Harmed machines on new hosts: p50, p90, last | | 328, 4,060, 6,820 | 13,370, 24,640, never | 385, 3,470, 13,110 | 143, 721, 26,740 |
| Computing | 11% | 13% | 14% | 24% | 23% |
| In the kernel, which is mostly sending | 18% | 19% | 19% | 28% | 21% |
| On disk | 0% | 0% | 0% | 0% | 0% |
| Withheld by a hypervisor | 10% | 13% | 11% | 10% | 10% |
| Idle | 61% | 56% | 56% | 38% | 45% |
| The hosts' own CPU for a request | 2.1 | 2.4 | 2.7 | 3.4 | 3.9 |

| Seconds until so many had finished | Half | 90% | The last | Why it was last |
| --- | --- | --- | --- | --- |
| Generators had made their machines | 282 | 297 | 303 | |
| The slow computer's 24,031 machines had left | 12 | 14 | 14 | |
| The zone's 200 hosts were ready again | 20 | 34 | 56 | Its computer had 30% withheld, and copied six replicas at once. |
| 150 hosts had exited after SIGTERM | 9 | 16.5 | 30 | Its computer had 35% withheld. |

**The limit.** A wake takes two round trips, of at least 2 ms each here, and 1.7 ms for the restore and the answer. That is 5.7 ms, and the typical wake took 9.2.
A failover needs about 2 s to notice the silence, and then six calls to the bucket at 50 ms: 2.3 s, where the p99 was 7.5.

**The tail with no fault is the computers'.** The wake itself had a p99 of 14 ms, and the whole request 160. Of the 57 wakes over 500 ms, half entered and two fifths ended on the one computer that had 57% of its time withheld.

## Leads

- A host that gets a tenth of its time keeps its lease, as it must, but cannot hand 4,000 machines over in 30 s. Its deadlines also ran late.
- In the restart a tenth of the warm wakes took over 100 ms in the wake itself, where 2 ms is usual, though the cores were 45% idle. What they waited for is not known.
- A host that is copying the replica, or has just done so, passes 400 MB. The largest in the lost zone's phase had no machine yet.
- Calls for takeovers took 49 to 99 ms, and spent no time in the hosts' queues for the bucket. So the 5 s over the limit are the pace of takeovers, or the search for a taker. That was not traced.
