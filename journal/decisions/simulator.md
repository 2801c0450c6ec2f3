# The simulator

## The problem

The model checks the protocol, but not the code. The trial runs the code, but one fleet at a time and in real time, and
a failure cannot be run again. The bugs that remain need three or four rare things at once. To meet them takes thousands
of fleet hours, and to fix them takes the same run twice.

```sh
cargo run --release -p roost-sim -- --fresh 1000            # new seeds, on every core
cargo run --release -p roost-sim -- --seed 7 --trace        # one again, with the hosts' logs
cargo run --release -p roost-sim -- --seeds 0..500 --without lease-check    # see it fail
ROOST_LOG=debug cargo test -p roost-sim bucket_outage -- --nocapture        # a scripted scenario
```

## What runs

The shipping node, fence, chunks, gossip and bucket budget. Around them are a simulated clock, network, bucket, guest and
ingress. A seed picks 1 to 5 hosts, 10 to 70 s of calls on a few names, and faults that overlap. Then the faults end, and
every machine must answer, every replica must agree with the bucket, `roost fsck` must pass, and the garbage must go.

| part | what goes wrong |
| --- | --- |
| host | killed, alone or all at once; paused for up to 90 s; SIGTERM; drained; new ones join; back under its old name or a new one |
| computer | starved by other threads, in the seeds that have [CPU](simulated-cpu.md) |
| clock | up to 2% fast or slow; the wall clock jumps; tasks run in any order, and some are held up |
| network | even, one-way and partial cuts; gossip alone cut; loss, repeats and up to 3 s of delay; connections break, some with a request still to be read |
| bucket | for one host or all, leases included or not: slow, busy, refused, swallowed, applied but reported failed, applied up to 40 s later; listings in pages of 3 |
| cache | wiped, damaged, rolled back, full, or 16 pages in all |
| guest | crashes, hangs, cannot be captured |

Each seed leaves out some kinds of call and fault and stresses others. Half of the faults wait for some host to send a
write, and strike that host.

## Choices

**An executor of our own.** Tokio's paused clock is one clock for all, and cannot pause or kill one host's tasks. Turmoil
and madsim simulate sockets, which the node does not use, and we did not try them. The node already takes time, tasks and
chance from one trait, so the executor is one file.

**An oracle that reads the bucket, not a history checker.** The trial's checker sees only what clients see, and must search
for an order that explains it. Here we can do better. Each write of a guest makes a numbered version, and puts the number
in page 0. Whenever an entry lands, the oracle reads which versions it holds. So it knows at every instant what is
durable, and a promise is checked at the moment that it breaks: an answer as it leaves its host, a pack as it is deleted.
The trace then ends at the bug.

**Faults excuse things; nothing else does.** A lost lease, lost memory or any 5xx must follow a fault that could have
caused it. That is more than clients are promised. It found the host that stayed suspect for ever, and both 502s of a SIGTERM.

## Runs

All on a shared 32-core machine, at optimisation level 2 without LTO, on up to 10 cores. Each line is after fixes for the
one before. The bugs are in [bugs.md](../bugs.md).

| seeds | failed | what |
| --- | --- | --- |
| 0..300 | 39 | leaks, slow forks, refusals that had effect, a waiting guest taken for hung |
| 0..2000 | 215 | 201 were the two leaks that a review had found at the same time |
| 0..2000 | 18 | garbage, and deleted machines that stayed listed |
| 0..11000 | 7 | epochs of repeated forks, rows out of view, a lease never removed, overload |
| 0..8000 | 1 | a deleted volume stayed listed |
| from 1000000, stopped after about 43,000 | 11 | five bugs; one brought a deleted machine back |
| **1000000..1100000** | **10** | nine 502s with no fault, from our first fix for that; one wrong check |
| 0..2000, and each seed that had failed in the two long runs | 0 | |
| a11475b: 1,000 fresh, and from 5000000, stopped after roughly half | 1 and 3 | a machine dropped out of a list behind a partition |
| **e36c1c5: 5000000..5100000**, on 24 cores | **1** | seed 5096882: a fork got 503 with no fault, because its names' logs were long |

The later runs were release builds on 12 cores, with the stricter checks below. Most followed the newest commit, 12,000 seeds at a time.

| seeds | failed | what |
| --- | --- | --- |
| 6000000..6012000 | 2 | a checkpoint was made again, by the next run at its host's address |
| 6100000..6120000 | 0 | |
| 0..5000, once connections could break with a request unread | 4 | a checkpoint was made again, by the same run |
| 0..10000 | 0 | |
| 7000000..7300000, from a65a69c to 7df43b4 | 5 | a way round by a host that had left; a machine dropped from a list, twice; a started guest was dropped; a deleted volume stayed listed. All fixed |
| 20,000 with only planned changes; 14,000 with dense faults; 12,000 with crowded hosts and dense calls | 0 | the odds in `nemesis.rs`, `lib.rs` and `workload.rs` were edited for these |
| **7300000..7408000**, from 4cd0e16 to 00fa7ac, after the last of those fixes | **1** | seed 7405958, at 00fa7ac: a fork got 502 in a SIGTERM |
| **876dec5: 7408000..7418000** | **0** | two later changes to the system have had only these |

In seed 7405958 a host seems to have left while it was making a new machine: a leaving host waits only for those that it
already owns. The offer went unanswered and a rival took the name, so the 409 became a 502. Clients may always get that,
and nothing was lost, but a SIGTERM should refuse nothing. Since b151e4b a leaving host waits for such machines.
An end-to-end test holds that; the seed itself was not replayed with the fix on its own build.

The first 100,000 seeds were 3,185 fleet hours, with 1.7 million faults and changes, 14 million commits, 331,000 rescues and
291,000 forks. None lost data, gave an outdated answer or left garbage. They took 25 minutes, and 0.096 core-seconds
a seed.

Planted bugs, over seeds 0..200: without the fence 114 seeds fail, without the lease check 26, and with volume writes
acknowledged early 94. Tests in `testing/sim/tests/sim/itself.rs` demand that each is caught, and that a seed replays exactly.

## What we got wrong

- We expected lost data, and no seed has shown any beyond guests that were taken for hung while they waited for the
  bucket. The fence and the lease held. Most bugs were in what is built on gossip, and in calls that are tried twice.
- 7,000 seeds in a row passed before the first long run, which then found five bugs. The worst showed once in 43,000.
- Three checks were wrong, and were replaced.
  - A suspend was compared with what was durable when its answer arrived. By then the machine may rightly have been woken
    and flushed. Now some commit of that epoch must hold all that the guest had when the call began (seeds 736 and 1209).
  - The last phase began while a client's repeat of a create was still rightly under way, and then could not delete a volume
    (seed 1002343). It now waits for open calls first.
  - "No 5xx without a fault" counted overload as no fault. A long queue of calls on one machine cannot all commit in 9 s,
    and nor can a long log be listed 3 entries at a time. More than 32 calls waiting on a name (a birth counts as 6), or a
    listing of over 16 pages, now excuses a retryable error, and nothing else (seeds 1552, 1911, 5751 and 7110). This one
    is less strict than it was.
- A separate review then held those three against the documents. The first two are as strict as before: an epoch's commits never
  go back, so any one that holds the state will do, and the wait for open calls is bounded. The third is lawful for a 502 or a
  503, which clients may always get. But it excuses more than is said above, and more than the documents allow. Like every
  trouble it also excuses a 507, which is final, and true only with no free slot. And it is not tied to a name, so one busy machine
  excuses errors on all the others for 10 s. The trial's `slots` and the end-to-end `floods` hold those two promises; the simulator does not.
- Both are now as strict as the documents.
  - No fault excuses a 507. Each host that held a lease throughout the call must have been full or draining at some
    moment of it. Hosts as they were broke that in three ways.
  - Overload is noted for one log. It excuses a call on that name, a fork into it, and calls on its volume or that volume's machine.

## What it does not cover

- HTTP, TLS, tokens, images, the real guest drivers and the real peer transport. The ingress here copies the real one's steps.
- Races between threads: a task runs undisturbed from one `await` to the next. A hung loop is a paused process.
- Large fleets: seeds have about 7 hosts at the most, and the stampede has 8.
- In most seeds work takes no time. One in five has [computers that can run short](simulated-cpu.md), with costs that are only roughly right.
- What a writer sends after it has lost its log may stay in the bucket, and so may a pin that lands late. That is not counted as garbage.

Two holes are known from reading, and no seed has shown them. A stray copy of a create looks back over 32 lives of its
name, and would miss its own grave behind more within its 9 s. And a try at an order is turned down only
by the host that saw a later try. If that one was served elsewhere, and the machine or its name comes to the first host
within the same 9 s, the order is carried out again.
