# Running 400 hosts

[docs/scale.md](../docs/scale.md) has the results. This is how we got there. All figures are measured on small virtual
machines, at 30,000 requests a second, once each, unless they say otherwise. The first runs had 87 of them, and the last 53.

## What we expected, and what broke

We expected trouble from gossip and from the replica's size. Neither gave any. The simulation had
said 7.8 kB/s a host, and the real fleet sent 7.8. The peak was carried at the first attempt.

What broke was everyone reacting to one event at once. Each host's reaction was bounded, and
400 times the bound was too much.

## An even split revoked most of the fleet

In the first 200/200 split, leases were lost 515 times in 35 s. It should have been none. There were three herds:

- Each host watched the lease of up to 64 peers that it could not reach.
- Each took a census every second or two, and read the lease of every peer that did not answer.
- Each held request looked its machine up every second, in case it had moved.

The leases' server ran out of descriptors, renewals failed, and some leases were ended. The split was
then no longer even, and each side in turn had a lawful majority.

| | first | now |
| --- | --- | --- |
| bucket reads a second | 52,600 | 5,200 |
| lists a second | 28,800 | 1,000 |
| leases lost | 515 | 0 |

The first run came straight after another fault and had 17 bucket servers, not 29, so not all of the
difference is the fix. The leases had one server both times.

Now about 16 hosts, chosen by lot, watch a peer's lease. The others hear of its end by gossip, and stand in
after 4 s if they are watching hardly anyone. A fleet of 16 or fewer works as before. A census reads no
member's lease: a peer that does not answer counts against the majority until it is known to have ended.
That can delay a majority but never make one. Looking again for a machine has its own small allowance.

We did not try having hosts report to the watchers, which needs a new message. Nor did we try a longer
term, which would slow every rescue.

In the simulator, 80 hosts split evenly read 8.3 leases a second each, and 25.0 with the lot taken out:
`a_large_fleet_that_is_split_in_two_reads_few_leases`.

## Then the healing revoked 13

The second run held through the split, and lost 13 leases as it healed. A network does not heal for all
in one instant, and then 80,000 connections have to be made. The first hosts to count a majority revoked the last.
A host that has just regained a majority now waits 5 s before it revokes anyone. The third run lost none.
`an_even_split_that_heals_for_one_host_a_little_later_takes_nothing` fails without the wait.

## Rebuilding every replica

After all hosts were killed and wiped, 165,000 of 180,000 were listed after 220 s, and 26 hosts were still
not ready. The load was on for the first 120 s or so. From reading the code, there were two causes.
The first hosts up took themselves for a small fleet, and set out to read the whole index. And the pace was
for each host, though hashing gives some hosts four of the 256 shards and others none.

Now a host stops reading everything when it sees more than 16 hosts, the pace is for each shard, and the
leases are listed less often when there are many. With no load, all are listed in 79 s.

## One bucket server is not enough

The peak writes 330 MB/s, and a server here takes about 100. So `--bucket-endpoint` takes a list. A key's first two
directories choose its server, which keeps each log, and each listing of it, on one. Only a listing of a
top directory is merged. The leases have a server to themselves.

A small server that is swamped does not say SlowDown. It gets slow, calls time out half sent, and their
repeats keep it swamped: a minute after a 40/360 split began, and 20 s after it had healed, 26,000 calls a second
were still failing. Each host now has a window for each server, halved by each slow call. In the next two runs, 400 and 1,800 were
failing 20 s after the healing. That does not stop 400 hosts from swamping one server together.

## The first runs, and the last

| | first, e472b86 | last, 6bb210e and 00fa7ac |
| --- | --- | --- |
| hardware | 50 computers of hosts, 29 bucket servers | 30 and 18 |
| wake p99 at 400 hosts | 66 ms | 7.6, 6.4 ms |
| the same at 8 hosts | 13 and 33 ms, on 8 otherwise idle computers | 8.1 ms |
| wakes that were cold, with no fault | 3% | none |
| an idle host | 1.3% of a core | 0.69% |
| memory: at peak, tens lost, all lost | 118, 245, 429 MB | 117, 155, 232 MB |
| 40 lost: p99, and requests never served | 33 s, 689 | 6.7 and 3.9 s, 99 and 64 |
| all lost at peak: load served, leases lost | 4% of 45 s, 32 | 47% of 45 s and all after two minutes, 21 |
| the same with no load: the last of 200 answers | 8.2 s, when most leases had ended already | 15.8 s |
| digests agree after 40/360 | not in 20 s | 2.1 s |
| the slowest refusal in the even split | 15 s | under 10 s |

The virtual machines were not the same ones, and the first were plainly noisier. So we cannot say how much of the
better p99 and idle cost is the code's. The recovery and the cold wakes are told in [cold-wakes.md](cold-wakes.md), and the
new lines between hosts in [peer-transport.md](peer-transport.md).

At first we compared 400 hosts with 8 on other computers, and so measured the computers: 24 hosts had 46 ms and 100 had 22. Now the same
400 processes are run as 50 fleets of 8, with the same load. The size of the fleet then makes no difference that shows.

## The refusal that took 15 s

We split the records by generator. Of 4,776 refusals that took about 10 s or more, 4,760 came from one of the eight, and the rest took 10.5 s at most. In the same
seconds that one sent its own requests 6 s late, and the other seven were within 30 ms. So it had stalled, and read its answers late.

The likely cause is its ledger. While a request of a machine was in doubt, each later answer went through all of that machine's
remembered writes. With 150,000 of them and 300 doubts, an answer took 1.0 ms to check. It now takes 11 µs. In the next even split
no generator was more than 27 ms late.

Reading the host for the same thing found a real way past 10 s: requests that waited on a silent peer pinged it one after
another. They now share one ping.

So that this need not be guessed again, a refusal carries `Server-Timing`, and the generator files each one that is late: connecting,
in the host, in transit or unread, or unanswered. The third still cannot tell a host's socket from the generator's.

## An idle host

We expected timers, and found mostly work. In a profile of 200 idle hosts with 90,000 machines, on a shared 32-core machine:

| | share | now |
| --- | --- | --- |
| building all of its own rows twice a second, to look for orphans | 19% | only rows about other hosts' machines are built |
| ranking every machine every 3 s, for a host that was short by chance | 8% | not again until something has changed |
| going through every volume's row every 20 s | 4% | less often in a large replica |
| going to sleep and waking | 20% | chores wake together, on one 200 ms tick |

With those and the new lines between hosts, 0.52% of a core became 0.37%, and with 8 hosts 0.47% became 0.29%. The tick did
less than we hoped: threads went to sleep 46 times a second, and now 40. The lease, SWIM's probes and the watch for stalls remain, and each guards a promise.

## Memory under faults

A heap profile of one host, while 20 were restarted at peak, showed three things. Reads from the bucket in flight had no bound in bytes.
Each idle connection to the bucket kept a buffer of up to 128 KiB, and there could be 128 to each server. And each held request
had a connection of its own to a peer.

Reads are now bounded at 32 MiB, a buffer at 32 KiB and idle connections at about 128 in all, and a peer has one line. That took 429 MB to 232,
which is still a miss. [memory.md](memory.md) goes on from there.

## Whether to balance, and when

A move costs a takeover, and then a cold wake. We weighed three ways, and built the last:

- **Never move.** A host that came back would stay empty, since it gets only its share of new machines.
- **Move at once.** That is what we had. Each host's share of 40 moves a second was rounded up to one, so 400 hosts moved 300, while
  the fleet was still recovering.
- **Move slowly, later, and the cheapest first.** In a large fleet a host now makes one move in many seconds. It waits a second longer for
  each host that came back at the same time, up to a minute, and moves nothing while any host is missing. Machines that have made
  no commit since they came go first, since they have nothing in the cache to lose.

With 40 hosts to refill, the fleet wrote 77 rows a second, which at two a move is the 40 that was meant. Gossip was 17 kB/s a host, where it had been near 50, and the p99 of other wakes was 7.9 ms. The price is that refilling
should take 8 minutes, not 76 s. Digests agree soon after a split because nothing moves yet. They differ again while the moves go on.

## A thousand replicas

At 220 bytes a row they needed 164 GB, so at first we ran two parts: 1,000 hosts with 150,000 machines, which took 43 minutes, and 10 hosts with 750,000.
We thought of sharing rows between the simulated replicas, but that would not be the code that ships. [Making the real rows smaller](memory.md) let it all fit in 45 GB.

That left 750 million rows to merge. Hosts now run in lanes, each with its own virtual clock, on several threads, and the lanes meet every 10 ms. So a hop's time can be off by
that much, and a seed no longer replays exactly. No phase was shortened. As a check we repeated 100 hosts with 45,000 machines: 6.9 kB/s at peak where one thread gave 7.0, and agreement after
the two splits in 2.4 and 1.6 s where it gave 2.2 and 1.6.

The two parts had foretold the peak and the splits well: 12.6 kB/s for 12.3, and 3.3 and 2.2 s for 3.4 and 2.4.

## What is still wrong

[docs/scale.md](../docs/scale.md#why-the-misses) has the misses and what is known of their causes. The worst is that a fleet which
restarts at peak ends some of its own new leases.

## Wrong guesses

- We thought that a row for each request would make gossip lag without end. The write budget holds the
  median at 0.6 s, and the price is 334 kB/s a host.
- Set-up first warmed the hosts' caches in the order of their names. All eight generators then worked on the
  same few hosts at once, and the first two faults of that run fell before the load had begun.
- We put the 3% of cold wakes down to forks reaching new pages of their parent. In fact one fork's overwrite retired a page that all shared.
- One set-up of the first runs failed, while all the hosts were reading the same 16 parents. It took 177 s when it worked, and now takes about 40.
- We sized the run on one computer for the steady load. 32 cores do not carry 400 hosts through a restart, and we left it failing rather than shrink it until it passed.
