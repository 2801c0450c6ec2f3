# Membership

## The problem

Each host needs a list of the others, to forward requests and to rank who should act on a key. The list
must notice a crash in seconds, mend after a partition, and cost almost nothing on an idle host. It will
sometimes be wrong, so nothing may be lost when it is.

## Options

| option | result |
| --- | --- |
| foca 2 (SWIM) | Chosen. It does no I/O and takes a seeded generator, so it runs under the simulator as it ships. |
| memberlist 0.8 | Has Lifeguard, which foca lacks. Not tried. |
| chitchat 0.13 | Brings its own replication, which does not fit: see [replication](replication.md). |
| Only the leases in the bucket | Not tried. 400 hosts each reading 400 leases every 3 s would be 53,000 reads a second (an estimate). |

Probes go every 500 ms and a suspect has 3 s to speak. In earlier measurements at 400 hosts, all knew of a
crash in 4.7 s with these settings and in 13.6 s with foca's defaults.

## Three things that foca needed

| change | without | with |
| --- | --- | --- |
| Drop the timer that declares a suspect down, if the suspect has refuted | 67 needless rejoins in 2 minutes (40 hosts, 10% loss) | 0 |
| Fetch live members from a random peer | 400 hosts that start together meet in 2.4 s | 0.45 s |
| Call on dead members, about ten a second | two hosts that gave each other up never meet again | within 2 s |

The second is not a periodic copy of the whole list. Each round's digest carries 16 sums over the members,
and the peer sends only the parts that differ. A fleet that agrees sends no members at all.

The third is done outside foca. Foca has a setting for it, but stops its timers on a host that is alone.

## Identity

To foca, down is final. So its identity is a run plus a *life*, and a host that is wrongly declared down
begins its next life. Its name, lease and machines are untouched.

Foca settles two identities at one address by asking which is newer. Run ids are random, and no wall clock
decides anything, so we cannot say. Each run is therefore its own "address". After a restart the new run
declares any other run at its socket address down, which it alone knows for certain. The old run stays in
the list as dead, so that its machines are rescued. The test allows 2 s for all of 40 hosts to see both.

## Verdicts and facts

A verdict is a hint, and a dead host that speaks comes back. That a lease has *ended*, or was *retired*, is
a fact from the bucket, and overrules every verdict. A run that has ended gets no answer from SWIM: told
that it is down, it would begin another life, again and again.

Facts spread as rumours, to 7 peers from each host that first hears one, and rounds of repair bring them to
hosts that were away. The newest 8,192 are kept, by a logical clock, so all hosts forget the same ones. A
run older than that is unknown again, and the bucket's list of leases retires it a second time.

## Ranking

Rendezvous hashing with XXH3 over the host's name and the key. The name, not the run, so a restarted host
gets the keys that its cache is warm for. A test pins the order. At 400 hosts, asking "am I first?" takes
2 µs, the first three 3 µs and the whole order 34 µs. Looking up a member takes 48 ns.

## Measured

On a simulated network with 1 to 3 ms of delay and 1% loss, on a shared 32-core machine, one run each:

    cargo run --release -p roost-gossip --example scale -- --hosts 400

| | 25 hosts | 100 | 400 | 1,000 |
| --- | --- | --- | --- | --- |
| all start at once, and meet (no loss) | 0.05 s | 0.05 s | 0.45 s | 1.6 s |
| idle: kB/s and datagrams/s a host | 0.5, 5 | 0.5, 5 | 0.6, 7 | 0.5, 5 |
| all see all alive after a tenth was cut off for 60 s | 0.9 s | 2.2 s | 2.4 s | 4.0 s |
| the same after an even split | 0.6 s | 1.6 s | 2.1 s | 3.9 s |

An idle host at 400 used 0.01% of a core. That leaves out system calls and sealing, which the simulated
network does not have.

## What is still wrong

After a long partition every host rejoins once: 400 rejoins at 400 hosts, as each side had declared the
other down. For a moment a host can then hold healthy neighbours to be dead. That shifts the ranking and
starts looks at leases, and takes nothing from anyone. There is no Lifeguard, so an overloaded host can
accuse healthy ones; that was not measured here.
