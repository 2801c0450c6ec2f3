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

**A second claim keeps it,** although the epoch's number rises. That claim proves that no other host
has had the machine, and a running guest is kept for the same reason. Dropping them would turn the end
of one lease into hundreds of restores. If the volume cannot be claimed again, the guest is killed.

**One queue admits every start.** A probe takes a quarter of its capacity, and a Linux guest one part
in twice the cores. Those are the two old limits, so a host with one kind of guest starts as many at
once as before. A thaw does not queue.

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

## What is not done

- A frozen QEMU gives no memory back. The guests above kept about 90 MiB each, against a target of 64.
- A capture copies every page that the process has written since it started, so a guest that is thawed
  for long makes its sleeps dearer. The CPU for a wake has halved, and the target is a quarter.
- The working set that such a guest saves covers all its thaws, so its next restore reads too much.

## Checks

The trials `mixed` and `rolling-restart` held every promise at seed 1, with half their closed-loop
machines pausing, and 7,637 and 1,588 hot wakes. Of the simulator's seeds 0 to 3000 only 548 failed,
which failed before this change too. With six lines of the node broken at once, all six scenarios in
`testing/sim/tests/sim/paused.rs` failed. A shortage of memory has been tested only in the simulator.

## Tests that failed

- `a_host_lists_what_it_created_and_not_what_it_wrongly_believes_that_it_owns` got a lawful 502, once a
  new timer had changed the simulator's schedules. It took a lease to end in 3 s, which since witnesses
  holds only if the lease names none yet. It now runs with no ride-out.
- The model's first world of paused guests had not finished after 90 s, and was made smaller.
