# Running 400 hosts

[journal/runs/scale.md](scale.md) has the results. This is how we got there. All figures are measured on small virtual
machines, at 30,000 requests a second, once each, unless they say otherwise. The first runs had 87 of them, and the later ones 53 or 57.

## What we expected, and what broke

We expected trouble from gossip and from the replica's size. Neither gave any. The simulation had
said 7.8 kB/s a host, and the real fleet sent 7.8. The peak was carried at the first attempt.

What broke was everyone reacting to one event at once. Each host's reaction was bounded, and
400 times the bound was too much. That is still so: the last run's even split was the worst since the first.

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
leases are listed less often when there are many. With no load, all were then listed in 79 s. Saving each shard's rows
in the bucket made that 16 s: see [losing-many.md](../decisions/losing-many.md).

## One bucket server is not enough

The peak writes 330 MB/s, and a server here takes about 100. So `--bucket-endpoint` takes a list. A key's first two
directories choose its server, which keeps each log, and each listing of it, on one. Only a listing of a
top directory is merged. The leases have a server to themselves.

A small server that is swamped does not say SlowDown. It gets slow, calls time out half sent, and their
repeats keep it swamped: a minute after a 40/360 split began, and 20 s after it had healed, 26,000 calls a second
were still failing. Each host now has a window for each server, halved by each slow call. In the next two runs, 400 and 1,800 were
failing 20 s after the healing. That does not stop 400 hosts from swamping one server together.

## Every run

The last three had a generator that queues what it cannot send, which is harder on the fleet. The two before the last were short, and made to find causes.

| | e472b86 | [6bb210e](scale/400-hosts-6bb210e.json), [00fa7ac](scale/400-hosts-00fa7ac.json) | [08308ed](scale/400-hosts-08308ed.json) | [2c2bfa0](scale/400-hosts-2c2bfa0.json) | last, 29a281d |
| --- | --- | --- | --- | --- | --- |
| computers of hosts, bucket servers | 50, 29 | 30, 18 | 30, 18 | 30, 18 | 30, 18 |
| wake p99 at 400 hosts, ms | 66 | 7.6, 6.4 | 17 | | 22.5 |
| the same at 8 hosts | 13 and 33, on other computers | 8.1 | | | 18.9 |
| an idle host, % of a core | 1.3 | 0.69 | | | 0.75 |
| memory: the median at peak; the largest with tens lost, and all, MB | 118; 245, 429 | 117; 155, 232 | 80; 109, 182 | 82; not run, 189 | 77; 129, 179 |
| 40 lost: p99; the slowest, s | 33 | 6.7 and 3.9; 10.5 | 2.9; 3.3 | | 6.6; 7.2 |
| the same: requests never served | 689 | 99, 64 | 30 | | 100 |
| all lost at peak: load served | 4% of 45 s | 82% of 150 s | 98% of 85 s | 92% of 62 s | 91% of 125 s |
| the same: healthy leases lost | 32 | 21 | 0 | 0 | 6 |
| the same: all listed after | not in 220 s | 175 s | not in 85 s | not in 62 s | 35 s |
| with no load: the last of 200 answers | 8.2 s, when most leases had ended already | 15.8 s | | | 3.9 s |
| an even split: leases lost | 515, then 13, then 0, as it was mended | 0 | | 0, in 30 s | 376 |
| answers judged wrong | | 0 | 0 | 0 | 10,616 |

The virtual machines were never the same ones. A host took 0.055 cores for the steady load in one run and 0.079 in the next, 40 minutes later.
So the waits say little about the code. The recovery and the cold wakes are told in [cold-wakes.md](../decisions/cold-wakes.md) and [losing-many.md](../decisions/losing-many.md), and the
lines between hosts in [peer-transport.md](../decisions/peer-transport.md).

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

## Requests that nobody could explain

Counts and percentiles left us guessing at 99 requests with no answer, and 1,387 late refusals. Now the generator keeps the story of each request that had trouble:
for each attempt its host, its times, and the refusal's words and id. The report joins those to the list of who was killed when.

- With 40 hosts lost, all 30 and then all 100 unanswered requests had entered at a host that was being killed. With a shorter timeout the generator would
  have retried them. We left it, and report them apart.
- We suspected the hosts' listen queues. In the restart that we looked at, the kernels counted no overflow. Slow connecting went with SYNs that had to be sent again.
- Five requests at live hosts had no answer in 30 s. They were for two machines with volumes, on hosts that were stuck behind a swamped server. That led to a fix in [bugs.md](../bugs.md).
- Three of the 17 data servers were at their tunnels' limit for 40 s, while others were a third busy. 99% of the starts that failed for a swamped server named those three. We think they held several of the 16 parents.

The generator itself had two faults. It kept every connection that it had once needed, and so ran out of descriptors. We take that to be why it could not connect for a minute after an earlier restart.
And past 16,384 requests in flight it dropped the next one unsent, and called it never served. So no outage of over 2.5 s could pass at 6,650 requests a second, whatever the fleet did.
Now such a request waits for a socket, and is timed from when it was due.

## The last run's even split

That second change made splits far harder. Half of all requests are held for 9 s, so the sockets run out, and after 60 s some 700,000 requests are queued (an estimate, from their 24 s of lateness).
They are let loose just as 80,000 lines are being dialled. A split of 30 s had already shown the strain: the computers were at 100% for 3 s, and 195 refusals left a host after 10 to 14.7 s.
No lease was lost, and we took it for no more than slowness. That was the mistake: we changed nothing, and did not try 60 s before the last run.

In that run the first revocation came 10 s after the healing, and 355 were made in 100 s. [journal/runs/scale.md](scale.md#why-the-misses) has what the records say of that, and of the answers that
were then judged wrong. It also spoiled the next phases, among them the loss of a full host. Each fault should have had a fleet that was known to be calm. There was no budget to run it again.

The generator assumed that a request it had given up could not arrive 10 s later, but its own kernel went on sending it. It now resets a connection that it gives up.

We also started that run's idle phase late, so that the restart with no load fell within it. Both were made again on a fresh fleet, and the spoiled phases are left out of the file.

## 400 hosts on 32 cores

`scripts/scale box` failed when all 400 were restarted. We guessed at the 160,000 handshakes. A profile of the whole computer showed otherwise. Each row is one run:

| | what took the cores | load served, of 25 s | leases lost in that time |
| --- | --- | --- | --- |
| cf332ac | `connect()`, 48% | 7%, with the generator that dropped requests | few hosts could be asked |
| after ac44cda, with the bucket's connections mended | handshakes 23%, merging rows 10%, ranking watchers 8% | 52% | 6 |
| just before 2c2bfa0, with cheap ranking and slower warming of lines | not looked at | 27% | 11 |
| the same, with the hosts niced | handshakes 29%, merging rows 12 to 21% | 99.6% | 39 |
| e8efde7, niced, after the other faults, on a busier server | not looked at | 83% | 37, and 11 after |

Each host kept up to 128 idle connections to the bucket, so the bucket ran out of its 20,000 descriptors and took no more. Calls timed out, each closed its connection and
opened another, and the ports ran short too. Lease writes shared those connections: 5,098 had no answer, and 1,453 succeeded. Now the bucket keeps at most 8,192 and closes the others after their answer,
and a lease has a connection of its own. Fewer idle connections for each host would cost a small fleet's cold wakes handshakes with S3, so we did not try that.

Then the bucket got 3% of the cores, as one busy process among 400, and lease writes took over their second. S3 does not slow down because hosts are busy, so we niced the hosts. That was a change to a failing test which made it easier, and we took it back.
That is an easier test in one way, and the table has both. The load is then served, but the hosts starve instead: 3,759 stalls, and 155,000 dials that failed and were begun again.
Slower warming showed no gain of its own, since requests dial the same lines. Resuming TLS sessions would save about a quarter of a handshake, by our estimate, and was not tried.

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
which is still a miss. [memory.md](../decisions/memory.md) goes on from there.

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
We thought of sharing rows between the simulated replicas, but that would not be the code that ships. [Making the real rows smaller](../decisions/memory.md) let it all fit in 45 GB.

That left 750 million rows to merge. Hosts now run in lanes, each with its own virtual clock, on several threads, and the lanes meet every 10 ms. So a hop's time can be off by
that much, and a seed no longer replays exactly. No phase was shortened. As a check we repeated 100 hosts with 45,000 machines: 6.9 kB/s at peak where one thread gave 7.0, and agreement after
the two splits in 2.4 and 1.6 s where it gave 2.2 and 1.6.

The two parts had foretold the peak and the splits well: 12.6 kB/s for 12.3, and 3.3 and 2.2 s for 3.4 and 2.4.

## What is still wrong

[journal/runs/scale.md](scale.md#why-the-misses) has the misses and what is known of their causes. The worst is that an overloaded fleet
took its own healthy hosts for cut off. [A hearing](../decisions/losing-many.md) is meant to cure that, and has not been run on 400 real hosts with a split.

## Wrong guesses

- We thought that a row for each request would make gossip lag without end. The write budget holds the
  median at 0.6 s, and the price is 334 kB/s a host.
- Set-up first warmed the hosts' caches in the order of their names. All eight generators then worked on the
  same few hosts at once, and the first two faults of that run fell before the load had begun.
- We put the 3% of cold wakes down to forks reaching new pages of their parent. In fact one fork's overwrite retired a page that all shared.
- One set-up of the first runs failed, while all the hosts were reading the same 16 parents. It took 177 s when it worked, and now takes about 40.
- We sized the run on one computer for the steady load. 32 cores do not carry 400 hosts through a restart, and we left it failing rather than shrink it until it passed.
