# Two more tries at the stampede

Neither was kept, so the trial `stampede` still misses its limit. [Backlogs](backlogs.md#the-trial-stampede) has the first try.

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
