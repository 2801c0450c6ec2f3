# Paused guests

## The problem

On `ebe6d54`, with 450 emulated machines under the Linux reference load, an awake machine answered in
26 ms and a sleeping one in 530 ms (p99 900 ms). Nearly all of that is a new QEMU translating the
guest's code again. So an idle machine's process is now kept, frozen, after its capture.

## The design

**A frozen guest is only a cache of its last capture.** The sleep is captured and committed exactly
as before, and the one change is that the guest is not killed. Its eviction or death therefore costs
no write and no epoch, and a thaw that fails falls back to a resume. The guest is part of the owner's
state, so it ends with the ownership, and in the one function that ends an epoch.

**A second claim ends it too.** At first that claim kept it, as it keeps a running guest, so that the
end of one lease would not turn into hundreds of restores. That was safe, but it made the rule "no
paused guest outlives its epoch" untrue, and it needed a case of its own for a volume that could not be
claimed again. The rule now has no exception. The price is one restore for each paused machine of a
host whose lease was wrongly ended, and those come one by one, as the machines are asked for.

**One queue admits every start.** A probe takes a quarter of its capacity, and a Linux guest one part
in twice the cores. Those are the two old limits, so a host with one kind of guest starts as many at
once as before. At first a thaw did not queue, but [now it does](admission.md#linux-guests-under-too-much-load).

**Memory** is read twice a second, from `MemAvailable` and from the limits of control groups (version 2
only). The reserve is a sixteenth of it, up to 2 GiB. Below two reserves the host evicts paused guests.
If that is not enough it tells its peers, which then try other hosts first. It starts no guest into
the last reserve, and answers 503. Placement knows only that one bit, and not how large a machine is.

## Which guest to evict

The share of wakes that are thaws, in an hour of one host's reference load with room for a quarter of
its 450 guests. The trace is a unit test, which keeps recency as its yardstick:
`cargo test -p roost-node evicting -- --nocapture`. The table is from a sketch of that test with other
random numbers, which also tried decay times.

| Trace | Recency | Wakes over time asleep | Decay 60 s | **Decay 120 s** | Decay 480 s |
| --- | --- | --- | --- | --- | --- |
| Zipf 1.0, equal sizes | 0.58 | 0.68 | 0.64 | **0.66** | 0.68 |
| Zipf 1.0, 30 to 133 MiB | 0.58 | 0.70 | 0.66 | **0.68** | 0.70 |
| The same, with other machines popular every 5 minutes | 0.57 | 0.53 | 0.61 | **0.59** | 0.51 |
| Equal sizes, with others popular every minute | 0.51 | 0.33 | 0.43 | **0.39** | 0.33 |
| No skew | 0.28 | 0.28 | 0.28 | **0.28** | 0.28 |

All but recency divide by the guest's size. The first guess was wakes over time asleep, averaged over
the last eight sleeps. It failed its own test, by losing to recency once popularity moved. A count of
wakes that decays with time is simpler and follows such a change, so it was kept. Recency still wins
if popularity changes every minute. What a restore would cost is not weighed.

Both were then run on a real host, side by side: 80 emulated Linux machines, room for about 20, and
two spells of 150 s at three wakes a second. Every answer was right. Recency is `a8a350d`.

| | Recency | **Thaws for each MiB** |
| --- | --- | --- |
| Share of hot wakes, of some 450 in each spell | 0.48, 0.47 | **0.59, 0.62** |
| CPU for a wake and its sleep, ms | 329, 341 | **278, 266** |

## When to commit a pause

`0c9003b` held the commit back, so that a later pause could replace it. Its example, `late_commits`, ran
one simulated host with 450 machines for ten minutes, at 7.5 wakes a second with Zipf 1.0.

| Delay | Writes for each pause | Machines with unsaved state, which a crash would lose |
| --- | --- | --- |
| **none** | **1.00** | **44** |
| 5 s | 1.00 | 76 |
| 10 s | 0.85 | 96 |
| 20 s | 0.69 | 129 |
| 60 s | 0.45 | 210 |

Saving a third of the writes triples the loss, and no wake gets faster, since a thaw never waits for
the commit. A guest that has written to its root disk could not wait beyond 20 s in any case. Each
pause is committed at once.

## Measured

```sh
roost-test bench --guest linux --machines 24 --parents 2 --age-wakes 1 --load 2 \
    --warm-up-s 90 --seconds 120 --host-arg=--paused-mib=N
```

These are emulated guests, forks of two parents, and a debug build. The three ran once, side by side,
under `nice -n -10`, while other programs kept 31 of 32 cores busy. Every answer was right.

| `--paused-mib` | Hot, warm | Hot p50 | Warm p50 | All wakes p50, p99 | Awake p50, p99 | CPU a wake, with its other requests |
| --- | --- | --- | --- | --- | --- | --- |
| 32768 | 82, 2 | 69 ms | 726 ms | 69, 3712 ms | 49, 4410 ms | 548 ms |
| 400 | 51, 59 | 55 ms | 566 ms | 372, 1441 ms | 59, 5652 ms | 756 ms |
| 0 | 0, 93 | | 581 ms | 581, 1655 ms | 51, 736 ms | 1026 ms |

With room for all, the median wake is 1.4 times an awake request, against 11 times with none. The
thaw itself takes 4 ms. **The tails settle nothing.** The two runs that paused had stalls of 4 to 6 s in
awake requests, and the other had not. The computer's load average reached 600 at about that time,
but that this was the cause was not shown.

The first row was then run again by itself, with 29 cores busy, and had no such stall. It had 92 hot
wakes (p50 32 ms, p99 114) and 2 warm ones. All wakes took 33 and 368 ms, and awake requests 23 and
172 ms. That is 1.4 and 2.1 times, but the p99 of 94 wakes is only their slowest. No run has had 450
machines or a quiet computer.

Two shorter runs came first, with the default warm-up. In one, at the usual priority, awake requests
took 2.5 s. In the other, hot wakes took 38 ms (p99 77) and awake requests 23 ms (p99 120). But 11 of its
25 wakes were a fork's first, and so restores, and all wakes together missed the target at 2.6 times.

## At the full reference load

One host, 450 emulated machines that are forks of 16, `--paused-mib 32768`, 60 s, on a quiet computer
of 32 cores: `ROOST_SECONDS=60 scripts/wakes linux`. No answer was wrong or refused. The two builds
ran on different occasions, **not in turn**, and the new one only twice.

| | `ebe6d54` | `7d7f861` | target |
| --- | --- | --- | --- |
| awake p50, ms | 26, 29, 25 | 21, 17 | |
| awake p99, ms | 118, 171, 102 | 129, 76 | |
| wake p50, ms | 537, 528, 512 | 54, 42 | 2 times awake. **Missed:** 2.6 and 2.4 |
| wake p99, ms | 951, 847, 944 | 799, 500 | 3 times awake. **Missed:** 6.2 and 6.6 |
| share of hot wakes | 0 | 0.82, 0.84 | |
| guests that were paused, and MiB for each | | 326 of 101, 322 of 102 | 64 MiB. **Missed** |
| CPU for a wake and nine other requests, ms | 1180, 1269, 1202 | 610, 515 | |
| writes for a sleep | 1.30, 1.32, 1.44 | 1.30, 1.36 | 1.2. **Missed** |

The budget holds only 324 guests of that size, so one wake in six is a restore, and that sets the p99.
A guest must come down to 72 MiB for all 450 to fit. [That came next](paused-memory.md).

## What a frozen QEMU saves and keeps

Guest memory is a private mapping, so the page tables show every page written since QEMU started.
Each capture copies them all, and the frozen process keeps them all.

**The attempt in this section is `88f00d3`, and was taken out again.** It gained nothing that shows on
the reference load, and it made some thaws ten times slower. Its hashes and its handling of priority
are worth building again by themselves. "Kept" below means kept in that attempt.

| Option | Outcome |
| --- | --- |
| Soft-dirty bits | Not built: the kernel at hand lacks them. |
| Write protection by `userfaultfd` | Not built: only QEMU itself can open one for its memory. |
| QEMU's dirty log | Not built: QMP gives its pages only in a migration stream, which begins with all of memory. |
| A shared mapping, written back through FUSE | [Built later](paused-memory.md#mapped-privately-or-shared). The kernel would write back while the guest runs, so those pages would need a place apart from the last capture. |
| `MADV_PAGEOUT` | Not built: it needs a privilege, and swap. |
| **A hash of each saved page** | Kept. A capture still reads and hashes every private page, but copies and commits only those that differ. |
| **Truncating the memory file while frozen** | Kept. It drops every private page, and so bounds what a capture reads. |
| **Dropping the page cache beneath private pages** | Kept. Those pages were held twice, and `Pss` counted them once. Hot wakes took 25.6 ms with it and 26.2 without. |

A page is *recent* if it was new or changed at one of the last four captures, or if the mapping's
first wake used it. Only recent pages are learnt as the working set. When the others come to 16 MiB,
and to half of the recent ones, the file is truncated and the recent pages are installed again. A
frozen guest's size now includes the pages that are installed but not mapped.

The priority of a guest was already lowered only after 10 s of CPU within one wake, but then for
good. It now comes back at the next freeze, if the host may raise priorities.

**On the reference load all this gains little.** Each pair ran once, at about the same time, in a
debug build, while other programs kept 17 cores busy. Every answer was right.

```sh
roost-test bench --guest linux --machines 24 --parents 2 --age-wakes 1 --load 2 \
    --warm-up-s 45 --seconds 45
roost-test bench --guest linux --machines 8 --parents 1 --age-wakes 1 --load 8 \
    --only-wakes-per-s 3 --warm-up-s 45 --seconds 75
```

| | First, before | After | Second, before | After |
| --- | --- | --- | --- | --- |
| Hot wakes | 28 | 36 | 205 | 217 |
| Hot p50, and awake p50, ms | 27, 22 | 35, 20 | 26.0 | 25.6 |
| Host's and guests' CPU a wake, ms | 125, 446 | 104, 329 | 67, 42 | 65, 41 |
| KiB and writes a sleep | 1343, 1.47 | 1301, 1.46 | 2620, 1.72 | 2289, 1.65 |
| MiB for each idle guest | 80 | 76 | 72 | 72 |
| Host's resident MiB | 109 | 89 | 90 | 83 |

The first pair has too few wakes to judge by, and its CPU includes other requests, of which there
were 10.2 for each wake before and 8.5 after. Its slower hot wakes did not recur in the second.
The guess that old private pages made these sleeps dear was wrong: a restored guest had only 10 MiB.

**It matters for a guest that booted here, or that once wrote much.** These are the rounds of the test
`linux::thawing`, timed once by hand. Its guest fills 32 MiB, and then writes to 100 scattered pages
at each wake.

| | Before | After, until truncated | After that |
| --- | --- | --- | --- |
| QEMU's `Pss`, MiB | 180 | 165 to 184 | 83 to 99 |
| Host's CPU for a wake and its sleep, ms | 130 to 220 | 110 to 150 | 40 to 60 |
| Such a wake, ms | 9 to 14 | 10 to 12 | 18 to 26 |
| A wake that fills the 32 MiB again, ms | 161 | | 1744 |

So giving back is not free. An idle page costs a fault through FUSE when it is next used, 0.1 to
0.2 ms here, as it does after a restore. Without it, only eviction bounds a guest's size.

That test checks every byte after 16 thaws, a suspend and the loss of the host. It failed with the
old code, which kept 93 MiB of copies, and when changes to one page in 512 were ignored on purpose.

## What was left

A frozen QEMU gave no memory back, a capture copied every page that the process had ever written, and
the CPU for a wake had only halved. `6d71d25` built the hashes, the truncation and the handling of
priority again, with [a better rule for what to keep](paused-memory.md).

## Checks

The trials `mixed` and `rolling-restart` held every promise at seed 1, with half their closed-loop
machines pausing, and 7,637 and 1,588 hot wakes. Of the simulator's seeds 0 to 3000 only 548 failed,
which failed before this change too. With six lines of the node broken at once, all six scenarios in
`testing/sim/tests/sim/paused.rs` failed. A shortage of memory is tested in the simulator, and
[at a real limit](admission.md#at-a-real-limit-on-memory).

## Tests that failed

- `a_host_lists_what_it_created_and_not_what_it_wrongly_believes_that_it_owns` got a lawful 502, once a
  new timer had changed the simulator's schedules. It took a lease to end in 3 s, which since witnesses
  holds only if the lease names none yet. It now runs with no ride-out.
- The model's first world of paused guests had not finished after 90 s, and was made smaller.
