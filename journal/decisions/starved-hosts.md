# Starved hosts

## The problem

With witnesses and resigning in place, a starved computer still cost its hosts their leases and their
guests' memory, and a fleet on too few cores collapsed for good after a cut.

    cargo run --release -p roost-sim --example faults_at_peak -- starved --timeline
    cargo run --release -p roost-sim --example faults_at_peak -- two-cores --timeline

## The causes

We added up the simulated CPU of one starved host by kind of task, and logged how long its tasks waited.

1. **Its peers buried it in handshakes.** A peer whose ping had gone unanswered for 100 ms made a new
   connection, in case TCP was backing off after a partition. The handshake waited in the same queue
   as the ping, timed out after a second, and was tried again. With 87 such peers, handshakes and
   pings took 105 of the 173 ms of CPU that the host got in five seconds, and its guests' actors 2 ms.
   Its queue grew from 0.6 s to 7.7 s in half a minute, and its calls on the bucket timed out.
2. **The watchdog took that queue for a deadlock.** It looked at when one task had last run. At 6 s
   renewals stopped, with 26 machines still on the host. This is what we had suspected, but it is
   only the last step. We had not suspected the handshakes at all.
3. **A starved host often did not notice.** We found this only once the handshakes were gone, because
   they had been making hosts slow enough to resign. The liveness thread started the task that measures
   the delay and went to sleep, and that task's thread then got the core that it had left. About half
   of the measurements were nothing, and hosts took 20 to 40 s to decide. The task now also measures
   its wait after a timer.

## What we changed

- **No new connection is made while the peer's kernel acknowledges the pings** (`SIOCOUTQ`). The ping
  is given the second that the handshake would have had, so requests fail as soon as before. After
  5 s of silence a connection is tried anyway, since a proxy acknowledges too. We considered a pause
  between dials that doubles, but that would also slow the end of a partition. We did not build it.
- **The watchdog counts polls.** A host is stalled if no task has been polled for 6 s, or if the task
  that takes the central locks has been inside them for that long.
- **A host refuses entering requests while its tasks wait over a third of a second.** At 100 ms,
  `two-cores` had 39,546 refusals and 498 requests never served, against 14,823 and 253.
- **A peer counts as prompt in 8 rounds of 10,** and no longer in 5. Otherwise hosts resign to peers
  that are as overloaded as they are.

Each row is one seed. The first two changes were measured together, with 60 machines a host.

| `starved`, 100 hosts | leases taken; resigned | memories lost | never served | slowest refusal | victims' p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| before | 11; 4 | 168 | 6,111 | 30.0 s | never |
| no needless dials, and the watchdog | 0; 20 | 0 | 295 | 9.6 s | 15.5 s |
| and refusing | 0; 16 | 0 | 0 | 10.2 s | 15.2 s |
| and the better measure of slowness | 0; 13 | 0 | 0 | 9.2 s | 6.1 s |

| `two-cores`, where 17 must resign | resigned | never served | slowest refusal | wakes 15 s after |
| --- | ---: | ---: | ---: | ---: |
| before | 21 | 9,956 | 19.8 s | never |
| no needless dials, and the watchdog | 26 | 262 | 10.2 s | 4.2 s |
| and refusing | 21 | 253 | 10.4 s | 1.9 s |
| and the better measure of slowness | 17 | 328 | 10.0 s | 565 ms |

**`two-cores` now recovers, but still misses:** it had no request unserved before witnesses. A calm
fleet takes 77% of the cores where it took 68%, so there is a third less to spare for the cut. That
is the heartbeats, and mostly the waking of a thread for each. During the cut, questions to observers
run at their limit of 20 a second on every host, and with their answers take over a tenth of the CPU.
We changed neither.

No small fleet lost a lease under the old code: we tried ten, of 12 to 60 hosts, at up to four times
the load. The storm needs many peers. So the tests take the causes one at a time. One counts the dials
of 12 hosts (634 before, 30 after), one gives a host a queue of 8 s, and one stops a real peer's thread.

## With real processes

Each is one run of a debug build from just before the change landed, on a shared computer that other
work kept at 100%. So they say something about lost state, and little about waits.

| run | leases and state lost | what missed |
| --- | --- | --- |
| that of `scripts/test overloaded` | none | It demands only safety. The fleet did not recover from the cut: 12,852 requests were never served. |
| `scripts/scale box --hosts 39 --computers 3 --machines-per-host 450 --phases steady:s=10,starve:s=40:rest=20` | none | There were 26 resignations for 13 starved hosts. Hosts held 17 refusals for over 10 s, the longest for 11.3 s, and 1 request was never served. |
| one host of three on a core with 1,500 spinning threads, which had lost its lease before | none | 118 answers or refusals came late, 107 of them through that host. |

Nothing limits how many hosts resign at once, beyond the prompt majority. Whether the stricter measure
of promptness keeps a large fleet that is overloaded as a whole from resigning has not been tried.

## Leaving a slow host alone

On 400 real hosts [the starved ones kept their leases](../runs/faults-at-peak.md), but took most of the
minute to save, and refused requests up to 61 s late. Shedding spared them only the requests that
entered there. Their 387 peers went on sending them requests for their machines, searching for them,
and relaying pings, and all that shared one queue with the saving.

| | |
| --- | --- |
| the slow host refuses its peers' requests | Not built. A refusal waits in the same queue, and a quick one brings the client back 0.5 s later, so the host would get more work and not less. |
| it tells its peers by gossip | Not built. Gossip runs on the threads that are slow. |
| **it says so when it answers the roll** | 1d89a78. The liveness thread answers, and the next call names it to everyone, so all know within a second. |

Peers hold the requests for a host that is named, as for one that is cut off, and do not even search
for it. Commands still go, since one may be needed to end a guest that has hung. The slow host refuses
all that enters it, and what it was holding. It no longer releases its sleeping machines one by one,
unless a guest has not paused in 9 s: that had been the way to take requests off it.

At first a caller named only those that had answered it. So a slow host that called the roll itself was
not left alone, which a review found (7d7933d).

| `starved`, 100 hosts | resigned | never served | slowest refusal | victims' p99 | wakes 15 s after |
| --- | ---: | ---: | ---: | ---: | ---: |
| before, seed 1 | 13 | 0 | 9.2 s | 6.1 s | |
| 1d89a78, seed 1 | 13 | 0 | 9.2 s | 8.3 s | 8 ms |
| 7d7933d, seed 2 | 13 | 0 | 4.6 s | 5.2 s | 8 ms |

So at 100 hosts the simulator shows no gain. It had not shown the miss either.

**`two-cores` now serves every request.** A host that has heard that a suspect is renewing asks one
observer and not three, for as long as that one answers (0f3ad14). We did not measure that change apart
from the one above. Over seeds 1 to 4, on each of the two builds, no request went unserved, where 328 had,
and the slowest refusal took 9.4 to 9.9 s. The p99 of wakes 15 s after was 66 to 104 ms, where it had been
565. That is 1.0 to 2.2 times the calm figure, so one run in eight missed the target of 2.

## What 400 hosts showed next

With that change, on `ab91bc7`, nothing was lost or wrong, and warm wakes were as usual 15 s after.
Refusals that a host held for over 10 s fell from 55,418 to 633, and requests never served from 170,797
to 8,160. But the hosts began to save after 5 to 7 s, and the first finished only at 27 s, and the last
when the starvation ended. We had thought that peers now left them alone. The counters said otherwise.

| cause | how we knew | what changed |
| --- | --- | --- |
| Sleeping machines were asked to save 32 at a time, after the running ones. That saves no CPU, and adds 14 rounds on a host where each step takes up to a second. | Reading the code, beside the stalls in the log. | All are asked at once (634c86d). Releases now wait until no guest has paused for 9 s. |
| Once gossip took a starved host for dead, every host contacted it in its rounds. | The 13 hosts dropped 153,000 datagrams from full queues. | Where few of many seem dead, hosts take turns (1242ae1). One of 100 hears 21 datagrams a second, where it heard 246. |
| A full queue of gossip is handled 128 datagrams at a turn, while other tasks wait. | Reading the code. We did not measure it apart. | A turn ends after 2 ms (59e657e). |
| Peers closed their connections to a dead member after 20 s of silence, and dialled when it was heard again. Leaving it alone had made that silence. | 11,900 dials failed, nearly all after 30 s. When the fault ended 4,972 were made, and 387 peers of 13 hosts are 5,031. | The connection is pinged instead, which breaks it only if the peer's kernel has gone (59e657e). |

The simulator closes no idle connection, so it could not show the last. It gives the same as before:
none unserved, a slowest refusal of 4.5 s, and a p99 of 7.9 s for the victims, on seed 2. `two-cores`
still serves every request on seeds 1 to 4, with wakes 15 s after at 0.9 to 2.2 times the calm p99.

Nine real hosts are too few for the storms, but show the first cause. Three shared a core with 250 busy
loops, since with 40 none was slow enough to resign. The first run had eight cores of its own, and the
others shared a busy computer, so the comparison is rough.

    scripts/scale box --hosts 9 --computers 3 --machines-per-host 450 \
        --phases steady:s=8,starve:s=35:rest=25:loops=250

| | the three hosts' saving | never served | refusals held over 10 s; the longest |
| --- | --- | ---: | --- |
| before | 18, 24 and 30 s, when the fault ended | 78 | 45; 13.9 s |
| after | 14, 14 and 22 s | 0 | 12; 12.1 s |
| after, starved for only 25 s, and under `perf` | none had finished when the fault ended, after 19 to 21 s | 0 | 33; 22.0 s |

**So a starved host still refuses some requests late.** Each of those hosts had under 2% of a core, of
which its liveness thread took a quarter, and was sent over a hundred attempts a second. Warm wakes 15 s
after had a p99 of 336 and 238 ms in the first two runs. We suspect the balancer, which then has a third
of so small a fleet to move back, but did not check.

Two more things came of the same run of 400.

- **After a freeze of 90 s, 19 hosts resigned as slow.** Clients brought 30 s of requests at once, and
  these hosts were still working them off when most of the others had finished. Their resignations
  fell in the seconds in which memory peaked, at 156 MB against 136 just before, and 8,600 machines were
  rescued over the next 35 s. A host is now not judged slow for as long again as its lease had lapsed,
  up to 30 s (b2d1414). A fixed pause would have let a lapse of a moment excuse a starved host.
- **Hosts whose network was seconds behind did not resign.** Slowness is a wait for the CPU, and a late
  answer to the roll still counts. We did not change that.

In that freeze every refusal was first offered to its owner, which doubles the fleet's traffic, and the
tunnels of two computers fell up to 30 s behind. A lapsed host could remember for a few seconds which
owners have lapsed too. That needs a refusal that tells a lapse from a machine's own trouble, and was not built.

## What the seeds showed

Eight of the first 17,000 or so seeds failed, and two more with the changes above.

| seeds | cause | what changed |
| --- | --- | --- |
| 548, 8497, 16467 | 30 to 38 hosts on one core never got out of a storm of handshakes. The simulator's hiccups also held that core idle, so that only 38% of it was used. | Both. Removing needless dials alone did not mend 548 or 8497. A thread now has its hiccup before it takes a core. |
| 7188, 10046, 15941, 17150 | In the simulator, one host's slow bucket hid from it an outage that began later. It could write and nobody else could, so it rightly ended a lease. | An outage is now for all hosts. |
| 12192 | A host that was told to leave while its lease had lapsed did not wait for a wake that was under way, and killed the new guest. | It waits, and a wake looks again after claiming its volume. |
| 2607 | A starved host that was leaving gave up saving after 45 s, a limit that is meant for a bucket that is away. | That time does not run while it is short of CPU. |
| 3783 | The simulator's call to stop a host's draining had failed, but the oracle took the host to be willing again. | It goes by the call's outcome. |

On 766662f, `roost-sim --seeds 0..20000` then passed with no failure.

The oracle had excused a lost lease or a late answer on any host while any computer was starved. It now
excuses a late answer only at a host on that computer, and a lost lease only if its threads wait 625 ms (225 ms until a [review](../reviews.md))
for a core, so that a write takes longer than the 0.9 s that [the lease allows](witnesses.md).
