# The taker paces a move

All guests were emulated. "Simulated" is `Scenario::busy_linux`: 72 machines on six hosts, in three zones of two cores that are 60% busy.

## The problem

A rolling restart at peak took the p99 of all requests to 9.5 to 18 s on real hosts, and 51 of 72 machines moved twice ([P1861](../bugs/P1861-rolling-restart-stalls-a-busy-fleet.md)).

- A leaving host offered 64 machines at once, and released its paused ones with no taker. At that load every machine is asked for within about 2 s,
  so the paused ones were all taken at once too. They had borrowed nothing, **which is why restores were cold** though every host kept its cache: hardly any machine slept until its host was back.
  A running machine's restore is labelled cold in any case, since its last commit is read from the bucket.
- One popular machine answered 16 s after its move. A host holds no request for over 9 s, so those were in the guest, which shared two cores with every other restore and had a backlog. That is inferred, and was not traced.

## The roofline

A restore costs about 0.4 s of a core, and bringing its pages about as much. Every guest's process ends once, and the first and the last host's machines move twice: 96 restores, or 80 s of a core.
The fleet has 2.4 cores to spare, so no restart at peak can take less than 33 s without making a queue. If each machine is to move only once, it must go to the host that has just restarted,
whose zone has about one core to spare. That makes 80 s, and the simulated restart takes 100 to 110. A move holds its own requests for a save, three writes and a start, which is about 1.1 s.

## What was built

- **The taker waits for a place** in its CPU scheduler before it borrows, and keeps it until the guest has answered. The call is the old `Borrow`, so a new host paces an old one's exit too.
- **A paused Linux machine that is in demand is moved like a running one.** Other sleepers are served until those moves are under way, and are then left behind as before.
- **A restarted host comes first.** Nothing is sent for that: it is a host that has been a member for less than half as long as the leaver.
- **A release names its heir.** Otherwise a held request would take the machine to the first host of its ranking, which has none of its pages.
- **The balancer leaves machines in demand alone,** so it no longer moves them back while the next host leaves.

Each row takes one thing away. These are simulated restarts that wait only for `/healthz`, with seeds 0 to 2. The first rows kept the place for 1 s while the machine was not asked for.

| | p99 of all requests, s | Moved twice |
| --- | --- | --- |
| before | 17 to 28 | |
| all of it, but no shedding. With that, seeds 0 and 1 gave 1.7 and 1.4 | 1.7, 1.5, 1.6 | 10, 9, 8 |
| the place is not kept for a paused machine's first request | 4.7, 4.1, 5.5 | 18, 25, 18 |
| it is not kept for the first answer | 2.6, 1.6, 1.9 | 15, 12, 11 |
| restarted hosts do not come first | 2.3, 2.4, 2.7 | 33, 33, 35 |
| paused machines are left behind | 1.9, 2.0, 2.6 | 15, 18, 20 |
| no heir | 1.7, 1.5, 2.2 | 11, 10, 12 |
| **the place is kept for 2 s,** seeds 0 to 4, counted until the last host has its share | 1.2, 1.3, 1.2, 1.3, 1.2 | 16, 15, 16, 22, 16 |

The simulator charges a start for its pages whether or not they were borrowed, so it understates what borrowing and the heir gain.
I had expected the taker's permit alone to do it. But a paused machine costs nothing until it is asked for, so the taker admitted many and then restored them together.

Waking a paused machine as it arrives would hide its restore, but its owner would see a wake that nobody asked for. That was not built.

## Pressure

A host's pressure and build follow the list of paused machines in its load report, in about 28 bytes. At 600 hosts that is 2 kB/s more for each, by arithmetic, and no change of pressure is urgent.

| Option | Why not |
| --- | --- |
| A new kind of report, from format 7 | It would show nothing during an upgrade, or while `--max-format` holds the way back open. |
| An entry of its own, as for the zone | An old host keeps every entry that it cannot read, and counts it in its checksums. |
| Asking each host for each list | That is 600 calls, and placement could not use them. |

Hashing alone leaves the zones 33 to 40 points apart 30 s after a host is killed. So a busier host sheds its busiest machines. These are simulated, with seeds 0 to 3.

| A host sheds after | Points apart after a kill | Machines moved with no fault |
| --- | --- | --- |
| 15 points for 3 s | 7, 6, 10, 9 | 1, 6, 6, 4 in 40 s, and the p99 rose to 2 s in one run |
| 15 points for 9 s | 9, 6, 21, 3 | 0, 3, 3, 3 in 100 s |
| 20 points for 9 s | 17, 20, 28, 20 | 2, 3, 4, 2 |
| 15 points for 6 s, averaged for twice as long | 22, 18, 22, 32 | 7, 2, 4, 2 |
| 15 points for 9 s, also to a taker that has not settled, seeds 0 to 5 | 8, 11, 6, 6, 22, 8 | 6, 8, 5, 6, 5, 8, and the p99 reached 1.1 s |
| **the same with 20 points** | 31, 17, 20, 19 | 3, 3, 1, 0 |

Those runs flattered shedding, since many of its moves [came straight back](../bugs/P2180-moved-machine-comes-back.md). With that fixed, the same rule raised a calm fleet's p99
to 3 s. So a host now sheds only above a pressure of its own that the usual peak does not reach. These are seeds 0 to 5, and the floor was chosen on them.

| A host sheds from a pressure of | With no fault: machines moved | their fleet's p99, ms | After a kill: points apart | usual again, s |
| --- | --- | --- | --- | --- |
| 40 | 10, 4, 0, 0, 13, 0 | 1,800, 96, 77, 113, 3,320, 84 | 11, 15, 21, 26, 12, 19 | 26, 2, 2, 0, 32, 3 |
| 55 | 6, 15, 8, 4, 5, 9 | 123, 2,300, 3,170, 1,530, 1,560, 1,280 | 33, 28, 10, 15, 16, 30 | 17, 12, 34, 23, 29, 15 |
| **65** | none | 87 to 136 | 31, 26, 31, 33, 23, 29 | 16 to 18 |
| 75, or never | none | 87 to 136 | 45 to 50 | 30, 4, 6, 12, 4, 5 |

With moves that no longer come back, a rolling restart that does not wait for `settled` has a p99 of 2.01 s, and one that waits 1.45 s (seed 0). Lifting the floor during a restart changed nothing in the first, and was not kept.

So the target of 20 points is [missed](../bugs/P2040-cores-stay-uneven-after-a-kill.md), for the sake of a calm fleet's p99.

**Placing by pressure made a herd.** At first a machine went to its second choice if the first was 15 points busier. A lost zone's machines are all placed on the same stale figures, and
3 simulated runs of 6 then left 18 to 39 requests unserved. With 45 points none did. It is now 40.

**Shedding has a price.** Each move holds a busy machine's requests for a second. After a kill the fleet was as usual in 4 to 8 s without it, and in 24 to 29 s with it.
Only Linux machines are shed, or placed by pressure, since only their guests have a meter.

## A deadline for an exit

`--exit-within-s` shares its time out in eighths, with no constant of its own. Without it, a guest's 45 s for its requests now count from its own turn, so that pacing cuts no request.

## Real hosts

**The target has not been shown on real hosts.** Both runs were on a computer whose load was 70 to 110 from other work, with development builds, at a fixed rate. Hosts' pressure was 0.5 to 0.9 before the restart, so the fleet was at or past its peak.
Each waited only for `/healthz`. No answer was wrong.

| Build | Requests a second | Usual p99 | It took | p99 | Unserved | Moved twice |
| --- | --- | --- | --- | --- | --- | --- |
| an early one, with no limit on a guest's requests | 50 | 0.5 s | 139 s | 25.8 s | 3 of 7,227 | 15 |
| `8bb18f86` | 45 | 2.3 s | 156 s | 20.9 s | 1 of 7,334 | 19 |

In both, the first host was given most of the second's machines, and its zone's cores were then full for 50 s or more. After that the p99 of each 5 s was mostly 0.4 to 2.3 s.
The simulator has more to spare, and had not shown it. Since then a restarted host comes first only up to its share, and not a quarter more, and a taker whose pressure is 80 or more is passed over.
That has run only in the simulator, where a restart that waits for `settled` has a p99 of 1.2, 1.3, 1.1 and 1.2 s, takes 113 to 121 s, and moves 20 or 21 machines twice.
