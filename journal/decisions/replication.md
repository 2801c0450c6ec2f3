# Replicating rows

## The problem

Every host holds a row for each of 180,000 machines. A change must reach 99% of 400 hosts in 2 s, for at
most 50 kB/s a host at peak. The replica should fit in 40 MB. A deleted machine must not come back,
however long a host was away, and yet deletions must be forgotten in the end.

## Libraries first

| option | why not |
| --- | --- |
| chitchat 0.13 | In earlier measurements it cloned all state under its lock in any round with a change (60 to 120 ms, 56 MB). It sends 65 kB datagrams, and forgets a dead host's rows, which are the ones that rescue needs. |
| foca's broadcasts | Each host would send each row ten times, and nothing repairs a miss or serves a newcomer. Read, not tried. |
| Corrosion | A daemon around SQLite, with its own clock and network, so it cannot run under the simulator. Not tried. |

So rows are done by hand. The idea of numbering each author's entries is chitchat's.

## Spreading

A fresh entry is pushed once. Each round (1 s, or 0.4 s while things change) a host sends a digest to a
random peer, and fetches what it lacks. Past 1,000 missing entries it copies by calls, as a newcomer does.

That fetch takes four datagrams in a row, so with a quarter of them lost only one round in three works. A host
now remembers what it has found missing, and asks for that at once in each later round. With 50 hosts and that
loss, over 30 seeds, agreement took 12.0 s at the median and 18.6 s at worst, and now takes 8.6 s and 12.6 s, with
fewer bytes. At 400 hosts and 1% loss the traffic is the same (70.5 and 70.9 kB/s while creating 2,000 a second).
The tables below are from before this.

Two ways to push, at 400 hosts while 2,000 machines a second are created:

| | kB/s a host | datagrams/s | known to 99%: median, worst |
| --- | --- | --- | --- |
| the author sends to every host | 79 | 791 | 0.29 s, 0.71 s |
| it sends to one relay in each of 16 groups | 79 | 150 | 0.46 s, 1.17 s |

Relays won: each datagram is sealed and costs a system call at both ends, and a direct author pays for its
burst 400 times. Up to 32 hosts the author sends directly, and a row arrives in one hop.

Being awake is not a row. A host's *pulse* lists the numbers of its awake machines' rows, about a byte
each, and goes out at most every 5 s at 400 hosts, whatever the load. It fits about 1,200 awake machines;
others show as asleep.

The write budget is a burst of 2,000 rows, then a share of 8,000 a second for the fleet, and at least 20.
A row past it shows at home at once and waits its turn. Later writes of the same key replace it in the queue.

## Deleting

The first plan was to copy each author's set exactly, with retractions for superseded rows and a floor
below which a returning host copies again. It was dropped on paper. A dead author retracts nothing, so its
old row would win again once the winner's author is retired.

Instead a host keeps only the winner of each key, and drops a loser at once, whoever wrote it. The author's
version remembers that the entry was seen, so nobody can hand it back. Three rules complete this:

- **Audit.** Two hosts at the same version of an author compare a sum of its surviving entries. What one has
  seen and dropped, the other drops later. That cures a host that missed a Gone row's whole life. But the
  successor may only be late, and no peer can prove otherwise. So after 15 to 60 s the row is passed on no more, but stays in view, and the
  bucket is asked. Only a host that is just back from four minutes away drops it unasked, after 3 s: it may have thousands. A token's row is always dropped.
- **Gone rows wait for absent hosts.** They last 5 minutes, but not while a dead member is unretired: it may
  hold a row that nobody has seen. Whoever retires a run takes over its Gone rows.
- **Ties have one fixed order.** If "the live author wins" were judged by each host, two hosts could drop
  each other's copy, and the audit would then remove both. A host that takes over a row raises its *claim*.

An unreadable entry is kept and handed on unread, or the audit would report it superseded. Taking out the
audit, the wait, the claim or this rule each makes a test fail.

## Measured

On a simulated network with 1 to 3 ms of delay and 1% loss, on a busy shared 32-core machine, one run each.
Bytes are before sealing. The first column is from:

    cargo run --release -p roost-gossip --example scale -- --hosts 400 --machines 180000

| hosts, machines | 400, 180,000 | 100, 45,000 | 1,000, 10,000 | 400, 16,000, 10% loss |
| --- | --- | --- | --- | --- |
| peak, 1 row/s: kB/s a host (busiest) | 7.8 (12.8) | 7.0 (10.8) | 3.6 (5.4) | 9.0 (11.0) |
| known to 99%: median, worst | 0.18 s, 0.65 s | 0.01 s, 0.39 s | 0.08 s, 0.37 s | 1.37 s, 1.78 s |
| creating 2,000/s: kB/s a host | 79 | 77 | 82 | 84 |
| known to 99% | 0.46 s, 1.17 s | 0.13 s, 0.84 s | 0.40 s, 1.08 s | 1.64 s, 2.67 s |
| a tenth killed, their machines taken in 5 s: kB/s | 94 | 32 | 33 | 22 |
| known to 99% | 0.49 s, 1.24 s | 0.17 s, 1.43 s | 0.28 s, 0.97 s | 1.56 s, 2.61 s |
| agreement after a tenth was cut off for 60 s | 2.4 s | 2.2 s | 3.2 s | 3.8 s |
| agreement after an even split | 1.8 s | 1.6 s | 2.4 s | 4.2 s |
| memory a host | 39 MB | 9.9 MB | 2.9 MB | 3.9 MB |

That memory is of the first table. A row now takes [a quarter as much](memory.md), and a lookup among 180,000 takes 0.4 µs. A newcomer copies 5.4 MB in 83 calls: 0.33 s of network time and
0.6 s of processor time. [journal/runs/scale.md](../runs/scale.md#1000-hosts-and-750000-machines) has 1,000 hosts with 750,000 machines.

## Misses, and wrong guesses

- Creating 2,000 machines a second, or rescuing 18,000 in 5 s, costs more than 50 kB/s. A row is about 30
  bytes and every host must receive it, so 2,000 a second are 60 kB/s before any overhead.
- At 10% loss the worst lag passes 2 s. A row has two hops to survive, and repair takes several rounds.
- A row was guessed at 200 bytes and took 240. Sharing the whole value but its epoch brought it to 217, and an arena to 54.
- A 64 kB page for a newcomer was guessed at 1 ms and took 5 ms, under the lock that requests take. It is now
  built off the request threads, one datagram's worth of rows for each hold of the lock.
- Repair first asked for everything after a gap. With 10 busy authors that was 119 kB/s and 648 calls;
  asking only for the gaps made it 71 kB/s and none.
- Retiring a run drops its rows, also those that its retirer never saw across a partition. A host that held
  such a row reports its key, and the key is looked up in the bucket. Until then, for 5 s or more, that host does not list it.
