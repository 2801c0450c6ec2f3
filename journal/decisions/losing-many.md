# When a large fleet loses hosts

**What this says about watching and ending leases is superseded by [witnesses](witnesses.md).**

## The problem

400 real hosts carried their load, but not their faults ([scale.md](../runs/running-400-hosts.md)). With 40 lost, a few requests took 10.5 s and we
did not know why. When all were wiped at peak, the leases' server was swamped and 21 healthy leases ran out, and the machines were
not all listed for 175 s. Such a run takes some fifty computers, and tells little of causes.

So we gave the simulator 400 whole hosts. It takes 2 to 7 minutes on one core:

    cargo run --release -p roost-sim --example mass_failure -- all --requests-per-s 5000

Its bucket never runs short, so it shows what the hosts *would* ask of one. All figures here are **simulated**, with 18,000 machines,
one seed, and requests for the lost hosts' machines only. *Before* is `68cc300` and *after* is `130f202`.
[journal/runs/scale.md](../runs/scale.md) has what real hosts then did.

| lost | requests a second | | before | after |
| --- | --- | --- | --- | --- |
| one | 30 | p99, slowest | 4.4, 4.5 s | 2.6, 2.7 s |
| a tenth | 600 | p99, slowest | 4.2, 5.4 s | 2.7, 2.9 s |
| all | 20 | p99, slowest | 7.0, 7.1 s | 2.4, 2.6 s |
| | | the last old lease ended, in second | 14 | 3 |
| | | all listed on every host, in second | 16 | 9 |
| | | other calls until then | 72,000 | 4,700 |
| all | 5,000 | p99, slowest | 3.5, 6.8 s | 2.6, 2.9 s |
| | | calls on leases, in the worst second | 47,700 | 6,900 |
| | | other calls, in the worst second | 126,000 | 50,500 |

A term is 2.5 s, so there is little left to gain. There were four causes.

## The right hosts did not know

To keep a split from swamping the leases, only 16 hosts in 400, chosen by lot, would watch a given lease for a request of their own.
So the term began only when a request happened to enter at one of those, or when gossip got round to suspecting the host.
A fleet of 400 was up to 2 s slower than a fleet of 8.

| | |
| --- | --- |
| appoint more by lot | the herd again, in proportion |
| let any host watch one or two leases | a busy machine's host would have 400 watchers, and they would all write at once |
| probe faster | costs every idle host, always |
| **tell the three hosts that rank first for that lease** | three small calls, and no bucket call |

We built only the last. A host reports ten peers a second at most. The lot remains, since in a split those three may be on the far side.

## A listing is a look at every lease

After a wipe there are 400 old leases to outwait, and each needed a watch of its own: four reads and a term. They queued for watches.
And a host looked for unknown leases only when it listed them, which in a large fleet is every 8 s.

But a listing gives each object's ETag, and every host lists the leases as it starts. A lease that still has that ETag has been unchanged
since. So a term now counts from the first listing that showed the version, and one read and one conditional write end it. The argument
for safety is the same as before: the write succeeds only on the very version that was seen a term ago. A failed renewal of
the watcher's own starts the count again. A store that gives no ETags in listings only loses the head start.

We thought of having a restarted host end its predecessor's lease. With its disk wiped it does not know which that is, and it may have a new name.

## Every newcomer thought that the fleet was small

Watches were shared out by the number of members. In its first second a host knows a dozen, so each of 400 took a small fleet's share. The
share now goes by the leases that it has listed. So does a new limit on looking names up, and a request waits for its turn at that,
because gossip often brings the row meanwhile.

Worse was a loop that we had not seen. A request went to its machine's last owner, whose address a new run now had. That run read the log
and the old lease, and answered that the old run still owned the machine. The request came back a tenth of a second later, for a whole term. Now it is held.

## 180,000 logs were read to make one list

The index names every machine, but a row needs the log's tail: two or three calls for each. Those competed with the cold wakes.

| | |
| --- | --- |
| read faster | the bucket was already swamped |
| put the row in the marker's key | a write for every change of owner, and a key too small for the settings |
| each host saves its own rows | finding the latest of each is a search, and nobody removes a dead host's |
| **a register for each of the index's 256 shards** | at most 13 writes a second for the fleet, and none while nothing changes |

We built only the last. The host that audits a shard already lists its markers and looks each up in its replica. If the rows differ from what it
last saved, it saves them. If it finds over a quarter of them missing, it publishes the saved ones. What is newer is found by its log, as before.
Fleets of 16 hosts or fewer keep none.

A register is up to half a minute old, and like any row it proves nothing. A deleted machine has lost its marker, and is left out. One whose
forks keep its marker is given a second, which does the same. Both happen a few calls *after* the delete is answered. **So a machine that was deleted in
the fleet's last moment can be listed as an orphan,** until a rescuer gets to it or someone asks for it and gets 404. Tokens and volumes are never taken from a register.

On real hosts, 147,000 rows were back in 12 s, and the rest took over a minute. Three of the 17 data servers were swamped, which is that very share, and
a register that could not be read was given up at once. Trying for 30 s left a tail of some twenty shards in the next run,
where those servers were swamped for 40 s. It is now tried for a minute, and in the last run all were listed in 35 s. We first blamed gossip's write budget, but no host listed more than the others.

## Rescues that nobody waits for

These went at five a second on each host, meant as a floor for small fleets. With 400 that is 2,000 a second, or 8,000 calls, just when
requests need the bucket. The fleet now does about 720, or 1,000 after a wipe, and a host does none while its own cold wakes or takeovers are queueing.
The price is that 40 hosts' machines should all have owners after 25 s rather than 10. One that is asked for never waits for this.

## A busy fleet revoked its own hosts

400 real hosts (`29a281d`), on computers that were short of CPU, were split in half for 60 s at peak. The split cost two leases. But 10 s after it
healed the hosts began to revoke each other, and took 355 healthy leases in 80 s. The logs show no culprit: both halves revoked and were revoked,
and no host revoked more than six. The computers were saturated by held requests and handshakes.

A peer counted as cut off when requests had failed for 3 s, gossip suspected it, and it missed two pings of a second each. We infer that a slow host
met all three, for one of the hundreds that were asking. Each revocation then meant takeovers, and so more load.

| | |
| --- | --- |
| wait longer after a split heals | the revocations went on for 80 s, and overload needs no split |
| demand two thirds | a split of 250 and 150 would never be resolved |
| a longer ping | slows every census, and still rests on one host's view |
| **give the peer a hearing** | a host that really is cut off is revoked later |

We built only the last (`2ff2365`). With a majority in hand, a host pings the peer 32 times, three in four by way of a random third host. That takes
50 ms for each host beyond 16, and 8 s at most. One answer before the end spares the peer, and so does gossip's word that it is alive. Then a second census must
show the majority again. If over a quarter of those that the first missed have answered, the fleet is slow rather than split, and nothing is revoked.
All this only withholds revocations, so it cannot harm safety. A dead host's lease ends as soon as before, and fleets of 16 or fewer hold no hearings.

| simulated | before | after |
| --- | --- | --- |
| 64 hosts, of which 16 can be reached only now and then after a split: leases revoked | 11 | 0, in each of 20 schedules |
| 6 of 64 cut off: all revoked after | 7.1 s | 11.6 s |
| 40 of 400 cut off, with requests at every other host: all revoked after | not measured | 19.4 s |

**We have not run 400 real hosts again, so this is not shown to stop the real cascade.** The simulator has no CPU to run short of. Its test
stands in for that with links that come and go. What remains:

- Where requests enter at only a few hosts, those watch four leases at a time, and each batch now takes longer. With four entries, one schedule in six
  needed 20 s for 6 of 64. With two entries and 20 s of requests, 40 of 400 were not all revoked in 30 s.
- A host that answers nobody for a whole hearing is still revoked, however healthy. And a half that has a bare majority, because the other lost a lease, may revoke all of that other.
- The overload itself is untouched. A census pings every host, and 400 hosts make 79,800 pairs, which is about the 80,000 handshakes that we saw.

## Wrong guesses

- We blamed the 10.5 s on the cap of 16 watches, or on requests sent to a dead taker. The simulator showed neither, and never took over 5.4 s.
- We thought that the listings themselves swamped the leases' server. There are few of them. It was the reads.
- We used the simulator for small fleets only, supposing that 400 hosts would be too slow for it. It would have found the four causes above before the first large run. It has no limit on CPU, so it could not have shown the revocations.

## The others' wakes, when 40 are lost

In two runs of 400 real hosts, the loss of 40 made the p99 of the other machines' wakes 2.3 times the steady one. The target is 1.5. The simulator shows nothing of
this: 8 ms before and after. It charges for requests and bucket calls, and not for walking the replica. So these causes were found by reading, and none was measured alone.

| what held up a survivor's own wakes | now |
| --- | --- |
| Every 2.3 s each host ranked all 18,000 rows of the dead in one go, on a thread that serves requests. We estimate 50 ms, which is 2% of the time. | It pauses after each dead host's rows (`665c875`). |
| All 360 hosts released their held requests in the same instant, 4 ms apart, as if only one host had been lost. Thirteen share a computer. | The gap is multiplied by the number of missing owners, within the same bound on the whole wait (`9879442`). |
| Merging a takeover's row searched the sorted index twice. | It takes the old row's place (`f5c2bfd`). |
| Each of the 40 verdicts woke every held request. | [Only its own](holding-or-refusing.md#what-a-held-request-costs). |

With a tenth of 100 simulated hosts lost, their machines' p99 was 3.9 s before and 3.2 s after, so the wider spacing has not cost them their 5 s.

The next run of 400 real hosts, on `ab91bc7`, had the first three changes but could not judge them. One computer had gone bad before the fault, and the p99 was
123 ms when it began. The lost hosts' machines had a p99 of 3.4 s.
