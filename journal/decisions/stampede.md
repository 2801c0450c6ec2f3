# Pacing the stampede

Two tries were not kept, and [a third](#a-pace-with-deadlines) was. [Backlogs](backlogs.md#the-trial-stampede) has the first try.

## The problem

A dead host's 1,000 machines are asked for at once, and the p99 of other machines' warm wakes may double. It rose sevenfold.
The eight slowest wakes all came in the 0.3 s after the lease had ended. Each host then releases its 250 held requests 0.4 ms apart. That gap
assumes that most requests share a machine, but here each costs a takeover and a cold wake. The bucket's limit does not hold them back, since it allows a second's calls at once.

## What was tried

These are runs of `roost-test trial --scenario stampede`, with development builds. Five hosts, the bucket and the clients shared four cores of a computer
whose load was 35 to 60. The first run also shared them with a fleet of Linux guests. Every run is listed, and each took 9.7 to 10.2 s to serve the machines.

| | The others' p99 before, ms | During | Ratio (2 is allowed) |
| --- | --- | --- | --- |
| no change | 8.6 | 61.0 | 7.1 |
| a survivor's takeovers 8 ms apart (`c2f9e572`) | 10.0 | 149.4 | 14.9 |
| 12 ms | 6.1 | 17.7 | 2.9 |
| 16 ms | 6.5 | 14.0 | 2.2 |
| 25 ms | 6.5 | 12.4 | 1.9 |
| held requests released 20 ms apart (`f1f18255`) | 7.9, 7.3, 6.7 | 14.9, 14.9, 17.7 | 1.9, 2.03, 2.6 |

**A gap between takeovers.** The 8 ms that held for a release build on eight cores did nothing here, so the right gap seems to depend on the computer. A takeover whose turn was
over 4 s away was refused at a random time, to spread the retries. At 25 ms that made some 300 retries, where there had been 50. Such a gap also caps takeovers when the bucket and the cores have room.

**A slower release.** This slows only requests that were held, for different machines that were asked for less than 4 ms apart. It removes most of the burst, but
the slowest wakes then lie all over the rescue, and there is still no margin. It also failed `a_stampede_costs_no_lease_and_holds_up_no_warm_wake`, where one machine was refused
three times. We did not find out why. A new simulated scenario with five hosts on four cores, which is in that commit, still had a ratio of 4.3. Seeds 0 to 999 passed.

## A pace with deadlines

A fixed gap breaks `failover` when survivors are few: 1,000 takeovers at 20 ms are 20 s. So each takeover has a latest time, and the gap is the longest, up to 20 ms, with which none is late.
That time is 6.5 s after gossip first missed the dead host, or 2 s before the request's deadline. Nothing is paced unless the survivor's own machines have woken in the last 3 s.

Every finished run of the trial is listed. Each had six cores of a computer whose load was 60 to 290. In the first four, other work had an equal claim on those cores.

| Build | Takeovers | Starts | The others' p99 before, ms | During | Ratio |
| --- | --- | --- | --- | --- | --- |
| development | at once | at once | 14.5 | 267 | 18 |
| | 25 ms apart, all within 1.2 s | at once | 11.3 | 208 | 18 |
| | the same, within 5.5 s | at once | 11.7 | 262 | 22 |
| | 50 ms apart | at once | 13.3 | 29 | 2.2 |
| | 25 ms apart, within 5 s | at once | 9.9 | 26 | 2.7 |
| | 50 ms apart | at once | 9.0 | 32 | 3.6 |
| | **as above** | 20 ms apart, but all by the failover's end | 8.2, 6.6, 10.3 | 24, 66, 55 | 2.9, 10, 5.3 (under a profiler) |
| release | **as above** | **20 ms apart, each within 1 s** | 6.5, 5.4 | 12.3, 16.2 | **1.9**, 3.0 |
| the same, with tests filling its cores | | | 7.1, 7.2 | 121, 109 | 17, 15 |

The release build still paced before it asked the limiter. One pass is far too few, so the trial is not in CI. It has not run on a quiet computer, or on more cores.

- **Takeovers alone were not enough.** The slowest wakes then came at 9.8 s. Requests that had been refused at their deadlines came back together, found their machines taken over, and started them all at once.
- **A deadline for all starts made a burst of its own,** at 8.6 s. Each start now has only its own second.
- **Pacing before the limiter was asked** failed `a_stampede_costs_no_lease_and_holds_up_no_warm_wake`, as the slower release had. The limiter queues a herd whole, but sheds what comes
  later, once it has seen the bucket slow. It now decides when the request arrives.
- **What is left is CPU.** In a development build the hosts and the bucket used 3.2 cores at the height of the rescue, beside their guests, with no hot spot. A slower pace would end after the 10 s of `failover`.

In the simulator, with five hosts on eight cores and no limit on the bucket, the others' p99 is 7.8 ms before. During the rescue it was 441 ms, and is now 9.9. All 1,000 machines answer within 10 s.

The price is that a busy survivor needs 2 s for each hundred machines that are asked for at once. Past about that many, the last of them miss the 5 s of `quick-failover`.

## Reading less in a Linux failover

A rescued Linux machine fetches all that it has written, while its host [has budget](fetching-the-rest.md). We guessed that this holds up a failover, and gave hosts no budget at all
(`X_NOBUDGET` in `c2f9e572`). These are single runs of a development build, with emulated guests on four shared cores, of which the load used under one. Seven machines were lost.
Waits are p99 of about 100 calls, so nearly the slowest. No request was unserved, and no answer was wrong.

    ROOST_MINIMAL=true scripts/bench-wakes --zones --hosts 3 --machines 21 --bare 0 --seconds 24 --phases silent_zone

| | Usual | Its machines | The others | Its machines after 30 s | Read for each |
| --- | --- | --- | --- | --- | --- |
| as it is | 91 ms | 3.7 s | 103 ms | 148 ms | 145 MiB |
| no budget | 67 ms | 4.9 s | 100 ms | 484 ms | 101 MiB |

So with cores to spare, reading less saves under a third of the bytes, makes the lost machines wait longer, and does nothing for the others. Up to 2.5 s of their wait is the lease's term.
Survivors that are short of CPU were not tried.
