# 600 hosts and 2.4 million machines

## The question

One computer of 32 cores carries about 30 hosts at the target's weight, or a million idle machines. The simulator has run 600 hosts,
but not with real memory, sockets or processors. So three things were unknown, and need many computers:

1. Do 600 hosts with 2.4 million probes serve 60,000 requests and 10,000 wakes a second, with a wake's p99 within twice that of 8 hosts,
   gossip under 50 kB/s, and each host under 400 MB?
2. Beside that, do 32,000 forks at 5,000 a second answer within 1 s at p99, while other wakes stay within twice their usual p99?
3. What happens when a zone of 200 hosts and 800,000 machines falls silent?

A small run at the full weight for each host comes first, to find the fewest computers that can answer.

## The result: none of the three was answered

The large fleet was started, but its schedule never was. The borrowed computers were left unattended for half an hour and
were taken back, with their records. That wasted 618 core-hours, and left too few to try again. It says nothing of Roost, either way.

| target | result |
| --- | --- |
| 600 hosts at the peak: wake p99 within twice that of 8 hosts, gossip under 50 kB/s, a host under 400 MB | **not measured** |
| 32,000 forks at 5,000 a second beside that: p99 of 1 s, and other wakes within twice their usual | **not measured** |
| a zone of 200 hosts lost | **not measured** |

Each run below was made once, with commit 4f9b157d built with `--features test-hooks`, 4,000 probes for each host, `--traffic agents`, and S3's limits for each prefix.
The computers were virtual machines on shared servers. Packets of up to 60,000 bytes went through tunnels that use the machines' own cores.
Their processors were uneven: one lost up to a third of its time to its server, and another almost none.

## 24 hosts, to find the size

Three computers of 8 cores ran 8 hosts each. The bucket had three of 4 cores, and the generator one.

| | target | result |
| --- | --- | --- |
| 16 s at 2,370 requests and 397 wakes a second | none refused | none; a wake's p99 was 19.5 ms |
| the busiest host's gossip | 50 kB/s | 13.1 kB/s, among the 8 that were recorded |
| a host's peak memory | 400 MB; the script asks for 150 at this size | 139 MB among those 8, and 174 with a zone lost |
| 1,280 forks at 200 a second: first answer, p99 | 1 s | 0.56 s |
| other wakes meanwhile | within 2 times | 2.37 times: **missed** |

535,683 answers were right and none wrong. No request went unserved, and every volume was read back.

The loss of a zone was spoilt, so its waits are not given. Each computer had worked out `--start` from its own clock, and two came to a time 20 s later than the rest.
So a cut in one direction came before the loss. **Give every computer the same number.** The one surviving computer that kept to the generator's schedule was 40% busy under the steady load, and up to 88% after the loss.

Making the machines took over four minutes, at 96 at a time. By the same rule 24 generators would have made 9,600 at a time, so `--at-once` now sets it.

## Fleets of 8, as the baseline

The large run had 189 computers: 120 of 8 cores for hosts, 45 of 4 for the bucket, and 24 of 4 for the load. First, 24 separate fleets of 8 hosts ran on some of them at once.
Each had three computers for hosts, 32,000 machines and 800 requests a second, and was measured for 40 s.

No answer was wrong or refused. A wake's p99 was **from 13 to 78 ms, and 41 in the median fleet**. So on such computers a single fleet of 8 is no baseline: the ratio would depend on which one was taken.

## 600 hosts, as far as they were seen

    scripts/scale run ... --hosts 600 --zones 3 --machines-per-host 4000 --traffic agents --at-once 100

All 600 were healthy about 11 s after they were started. Half a minute later, the 75 that were asked were ready, saw 600 members, and had about 390 machines each.
That suggests 235,000 in all, made at over 7,000 a second with no other load. The three generators that were asked had met no refusal. Nothing later is known.

Next time, start the fleet, the schedule and the gathering of results as one unattended job.
