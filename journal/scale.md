# Running 400 hosts

[docs/scale.md](../docs/scale.md) has the results and the hardware. This is how we got there. All figures
are measured on that hardware, at 30,000 requests a second, once each, unless they say otherwise.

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

## What is still wrong

- **A rescued fork reads its parent's pack again.** A cold wake reads by place, in one round, before it has
  the map that would show what is cached. With 16 parents, a mass rescue sends thousands of reads to 16
  objects. This is why 40 killed hosts missed their 10 s. The cure is for a host to skip an ancestor's pack that another
  fork has brought. It is not in the code.
- **A whole fleet restarted at peak takes on more cold wakes than the bucket can feed,** so most time out and
  few finish. It served 1,100 requests a second and lost 32 leases; before the changes above, 1,400 and 203.
- **One set-up failed.** In a fourth run a fork's first wake was refused for two minutes, while all the hosts
  were reading the same 16 parents. That run had a first version of the cure above, which it so never measured.
- **Balancing has no pace for the fleet.** It is meant to move 40 machines a second, but each host may move
  one, so 400 move about 300. Gossip is then near its 50 kB/s.
- **An idle host** refreshed its reading of each peer's clock every 30 s. At 90 s it takes 1.3% of a core. It took
  2.1% before, but set-up may not have been over then.

## Wrong guesses

- We thought that a row for each request would make gossip lag without end. The write budget holds the
  median at 0.6 s, and the price is 334 kB/s a host.
- Set-up first warmed the hosts' caches in the order of their names. All eight generators then worked on the
  same few hosts at once, and the first two faults of that run fell before the load had begun.
