# Witnesses

This design was model-checked first and then built. [As built](#as-built) has the numbers, and the
places where the code differs from the model.

## The problem

Failure detection had grown one mechanism for each failure that a run showed: watches, requests to
watch, backup watchers, majority checks, confirming pings and revocation. On 400 hosts at the peak,
`ebe6d54` still ended 9 healthy leases when the bucket froze for 10 s, and revoked 14 healthy hosts
after a partition had healed. A host also stopped answering one term into any outage of the bucket.

We sketched one design to replace all of that, and modelled it before writing any of it.

    cargo test -p roost-model --test witnesses -- --nocapture     # counts and counterexamples

## The design

Each version of a lease has a number, records a **ride-out**, and names its **witnesses**: about
three live incarnations (four, as built), first in the holder's rendezvous ranking. A version without witnesses
records one term as its ride-out. A **grant** is a witness's promise not to end the lease for a
term. An **ending** is a write of the state `ended`, with `If-Match`. Every host plays three roles.

**The holder** keeps `written` (when it sent its last acknowledged write), `needed` (a set of
witnesses), `ride_out`, and for each witness the time at which it sent the last heartbeat that was
granted. It **may answer** if it has not stopped, and either `written` is under a term old, or
`written` is younger than `ride_out` and every witness in `needed` has a grant under a term old.

| event | new state | effect |
| --- | --- | --- |
| the heartbeat timer | | a heartbeat to each incarnation in `needed`, with the number of the last *acknowledged* version |
| a grant | it counts from when that heartbeat was sent | |
| `written` is `interval` old; or it is `grant_overdue` old, and either a needed grant is that old too or `ride_out` is one term | the write's witnesses join `needed`, and `ride_out` falls to the write's if that is shorter | a write, which may replace witnesses |
| the write is acknowledged | `written`, `needed` and `ride_out` become that write's | |
| it times out or is refused | only the ETag changes, whatever is read back | read the lease back, and write again |
| the lease reads as ended | stopped | take a new lease, and claim each machine again |
| it is told to resign | stopped, for good | an ending, afterwards |

**A witness** has one of four states for each holder. The first needs no memory and no read.

| state | event | new state | effect |
| --- | --- | --- | --- |
| granting, watching | a heartbeat to this very incarnation | granting | a grant, whatever the state of its own lease |
| granting | heartbeats are overdue, or a peer misses the holder | | read the lease |
| granting, watching | a read shows a new live version that names it | watching, from now | probe the bucket |
| watching | a read shows an end, or a version that does not name it | granting | |
| watching | a probe fails or is late | watching, with its term begun again | |
| watching | a term has passed, and all its probes were acknowledged | ending | an ending |
| ending | a timeout, or a read of the same version | ending | the same ending again |
| ending | a read or a heartbeat shows a later live version | granting | |
| ending | the lease has ended | ended | report the end |
| ended | the longest allowed ride-out has passed | granting | |

A **probe** is a write of the watcher's own lease. One serves all of a host's watches.

**An observer** is any host. It may end a version once that has stood for the ride-out recorded in
it, counted from when the observer saw it, if its own probes were acknowledged throughout the last
term. Heartbeats do not cancel this watch, so it covers a host that has lost only the bucket. The
crash monitor stays as it is.

**A host whose lease was ended** keeps its guests paused and takes a new lease. For the machine's log
and then the volume's, it sends again any commit that is in doubt, and then claims *at the position
after its own last entry*. It reads a refused write back. If both claims land, no other host has
written, and the guest carries on. If another host's entry is in the way, the guest is killed.

## What was checked

1. The holder never answers once anyone could have read its lease as ended. This assumes no timing.
2. An outage of the bucket for all hosts, of any length and however often, ends no lease of a living
   holder, during it or after.
3. Nobody ends a living holder's lease, even if every heartbeat is lost.
4. A guest that carries on has current memory, and its volume holds the write that it has seen. No
   guest is killed unless another host has written.

For 2 and 3, a holder is *living* if, while the bucket is up, a write that is due is acknowledged
within `delay`. That covers pauses, retries and reading back. The constants must satisfy

    grant_overdue + 2 * delay < term        interval + 2 * delay < ride_out

and a test shows that one tick more of `delay`, `grant_overdue` or `interval` loses the lease. An
outage that is too short for a watcher's probes to notice counts towards `delay`.

| world | what is in it | term, ride-out | states |
| --- | --- | --- | ---: |
| `slow_messages` | two witnesses; heartbeats and grants take any time | 2, 5 | 312,950 |
| `replacement` | two witnesses, dropped and named again | 2, 5 | 139,446 |
| `three_witnesses` | three, of which one comes and goes | 2, 3 | 219,620 |
| `no_witnesses` | versions with one witness or none, and an observer | 2, 5 | 687,392 |
| `exits` | resigning, the crash monitor, witnesses that restart, an observer | 2, 4 | 638,328 |
| `living_holder` | promise 3, with replacement and an observer | 4, 8 | 1,081,792 |
| `living_holder_with_slow_messages` | promise 3, with one witness | 4, 8 | 64,946 |
| `outages` | promise 2, with outages of all calls or of writes alone | 4, 8 | 1,693,292 |
| `reclaim` | promise 4 | | 311 |

In every world of the lease, writes time out, land late or are refused, and anyone can pause. Each of
the lease's 22 rules and the second claim's 5 has a test that finds a counterexample without it.
Each world also has states that it must reach, such as an answer on grants alone. All the tests
together take 26 core-seconds, and 360 MB when four run at once.

## Counterexamples that changed the design

The checker found the first two in a model that we expected to pass. We saw the others while writing
the model, and it confirms each one when the rule in brackets is taken out.

1. **A write without witnesses was in doubt, and nothing made the holder write again.** It landed
   and recorded one term. The holder still had grants from its old witness, so no write was due, and
   an observer ended a living host's lease. Now the shortest ride-out in doubt decides when a write is
   due (`ShortestRideOut`).
2. **"A host that is never stopped for a whole term keeps its lease" is false.** A write lands, a
   witness that hears no heartbeats begins its term, and the acknowledgement is slow. The next write
   is slow too. Both delays fall in one term, so half a term each is enough. We changed the promise to
   the inequality above. With today's 2.5 s and a `grant_overdue` of 0.5 s, `delay` must be under 1 s.
   To tolerate more, witnesses must watch for longer, and every failover waits as much longer.
3. **The same write also let the holder answer after the end.** The sketch asked only for the
   *witnesses* of writes in doubt, and this write has none. The holder rode on with its old grants
   while the observer ended the lease after a term. Grants now stop counting when such a write is sent
   (`ShortestRideOut`).
4. **A witness ended the lease, forgot it, and granted again.** A witness must grant for versions
   that it has not seen, or a new one would be useless in an outage, so it cannot tell an ended lease
   from a new one. Now it remembers for a ride-out, after which no grant counts (`RememberEnding`).
5. **A heartbeat named a write that was still under way.** The witness took that for a later live
   version and granted, although its ending had won. Heartbeats now name only acknowledged versions
   (`OnlyAcknowledgedVersions`).
6. **Reading the old version back seemed to settle a doubt.** The write landed afterwards, and its new
   witness ended the lease while the holder relied on the old one. Only an acknowledged write now
   shrinks `needed` (`OnlyAWriteClearsDoubt`).
7. **The bucket answered reads and failed writes.** The sketch asked that the bucket "answer" a watcher,
   so the watcher's term ran while the holder could not renew, and its ending won the race when writes
   came back. Probes are now writes (`ProbeWithWrites`).
8. **A grant that has run out is missed too late.** The witness's term ends at the same moment, so the
   holder's write loses the race. It now writes when a grant is overdue (`WriteBeforeGrantExpires`).

One thing became simpler. The sketch gave a witness two timers, one since its last grant and one since
it read the version. A grant now cancels the watch, so one timer does for both. A witness that is
dropped and named again then needs no rule of its own, since every new version begins a new watch.

We could remove 1 and 3 by recording the same ride-out in every version, with witnesses or without.
We did not, because a host that dies alone would then always keep its machines for the whole ride-out.

## What the model leaves out

- **Clocks run at one rate.** The code must shorten the holder's term, grants and ride-out by the
  margin that `LEASE_HELD_FOR` has now.
- **It does not show that anything happens soon.** It shows that a silent lease can be ended, but not
  how quickly, nor that a holder answers throughout an outage. One that loses a witness during an
  outage pauses, because it cannot replace it.
- **There is one lease.** Witnesses have no leases of their own, and probes are not calls: an outage
  simply restarts every watcher's term. Choosing witnesses, reporting an end and load are absent.
- **The worlds are small, and none has everything.** One heartbeat to each witness is under way at a
  time, and only two worlds delay them. A restarted witness's new incarnation is not modelled apart
  from any other witness. Version numbers, removed leases and unreadable leases are absent.
- **Leaving is absent:** when a host that is cut off or slow should save its machines and resign.
- **The second claim has a model of its own,** with no epochs, no garbage collection and a new lease
  that stays live. It relies on fence entries never being deleted, which [the main model](model.md)
  checks. It has been moved there since: see [the second claim](second-claim.md).

## As built

The holder is `fence/src/lease/holder`, and the witness and the observer are one state machine in
`fence/src/watch/state.rs`. Neither does any I/O. Both run on the liveness thread, which has its own
runtime, its own connections to the bucket and its own cipher for datagrams.

| `--ride-out-s` | recorded in the lease | written every | outage ridden out |
| ---: | ---: | ---: | ---: |
| 0 | 2.5 s | 0.6 s | as before |
| 6, the default | 7.5 s | 0.94 s | 5 s |
| 55 | 58.5 s | 7.3 s | 47 s |

The lease records more than the flag: 1.2 s to give up a lost write and make another, and 4% for
clocks. A default of 7 would record 8.5 s, which leaves too little of the promised 10 s to miss a
host that died with its witnesses and to wake its machines.

**Four witnesses, and not three.** When 40 of 400 hosts are lost at random, one of them has lost all
its witnesses in 3.5% of cases with three, 0.3% with four and 0.03% with five. That host has 2.5% of
the lost machines, so it alone decides their p99. Each witness costs 8 datagrams a second, and is one
more host whose death during an outage pauses the holder. These odds are calculated, not measured.

**Changed since,** and checked in the worlds `late_answers`, `out_of_touch` and `living_holder_out_of_touch`:
a late write is not given up, and a holder that has peers but no witness records up to 7.5 s.
[The bug](../bugs/L14-slow-bucket-costs-a-lease.md) says why. Watchers also wait longer for a holder that
[may be starved](../bugs/L22-starved-host-loses-its-lease.md), as in the world `starved_holder`, and for one that
[its uploads hold up](../bugs/H01-narrow-bucket-never-saves.md). No watcher in the model has to take a step, so every
search covers a longer wait.

**Where the code differs from the model**

- A witness keeps two times, since its last grant and since a version first showed, and a heartbeat
  or a listing can show a version before any read. In the model, that is a watch begun straight after
  a grant. It keeps the read out of every failover.
- The witness's term counts from when the holder was first missed, by a call or by its next
  heartbeat. So a host that is stopped for just under a term keeps its lease.
- A holder names only peers that are granting, and keeps the same names while a write is in doubt.
  Otherwise one break in the heartbeats during an outage would name nobody, and end the ride-out.
- After an outage a watcher waits as long again, up to one more term, since hosts do not all get
  through at once. Failed writes are repeated ever more slowly, down to twice a second.
- A host that misses a peer asks the first three reachable hosts in the peer's ranking, and they
  report. It observes the lease itself only if none of them answers.
- Renewals and heartbeats stop when the request path has not run for 6 s.

**What it costs.** 64 simulated hosts that are all killed and restarted end the old leases after
7.8 s, where it used to take under 3 s. With `--ride-out-s 0` it still does.

**At the peak load,** with 40 simulated hosts and one seed, no lease of a living host was ended and
no memory was lost. `cargo run -p roost-sim --example faults_at_peak -- --hosts 40` repeats this.

| fault | p99 of wakes, which is 8 ms when calm | never served |
| --- | --- | ---: |
| the bucket frozen for 5 s | 8 ms | 0 |
| for 10 s | 3.7 s | 0 |
| for 45 s, with `--ride-out-s 55` | 23.6 s, which was [the simulated guest's doing](riding-out.md#together-with-witnesses) | 3,691 |
| one host lost | 2.5 s for its machines | 0 |
| a tenth lost | 3.4 s for theirs | 0 |
| all lost and wiped | 29.4 s | 748 |

**What we guessed wrong.** We first counted a witness's term from when the next heartbeat was due. A
request for a killed host's machine then took 3.11 s in the simulator, against a test's limit of 3 s.
Counting from the first failed call gave 3.03 s, and having observers tell their askers of the end,
ahead of gossip, did not mend it. The cause was a write just before the death, which no heartbeat had
yet named, so that its term began only at the witness's read. Heartbeats now follow each write.

**Not done.** The design has not been measured on a large real fleet. The test of a deadlock uses
real threads, but not a whole host process.
