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
