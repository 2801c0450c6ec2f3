# Gossip in a mass failover

## The problem

With all 400 hosts lost and wiped, each sent 170 to 180 kB/s of gossip for two minutes. The target is 100. That was 60 bytes for
each row and host, where creating the same machines had taken 32. This reproduces it with gossip alone, with 1% loss:

    cargo run --release -p roost-gossip --example scale -- --wipe

The new hosts publish 180,000 rows from the shard snapshots in one instant, and then take the machines over within a minute.

## What was found

- Anti-entropy fetched what the push was still bringing. In a flood a peer always has some rows a moment sooner, and a host that lacked
  1,000 of them began a copy by calls. Now a host that lacks more than 32 first waits for one interval of the push.
- A copy begins at each author's first gap. So a loss of 1% made hosts copy most of what they had already. Now a host copies only if it
  lacks over half of what the copy would send, and otherwise asks for its gaps. We missed this at first, and the calls hardly fell.
- Rows have most of their bytes in common. From format 2 on, a datagram of 200 bytes or more is compressed with LZ4.

| kB/s a host, simulated once each | before | waiting and compressing | all three |
| --- | --- | --- | --- |
| the first 10 s | 1,521 | 695 | 610 |
| calls in those 10 s | 23,034 | 21,731 | 5,060 |
| the next 10 s | 148 | not run | 106 |
| after that, with 3,000 takeovers a second | 129 to 143 | not run | 70 |
| all of it, in MB a host, with the 4 s in which the hosts meet | 23.3 | | 10.9 |

Over the 125 s of the real run, with 8 kB/s for the rest of that time, this is about 190 kB/s before and 91 now. **The target holds
only as such an average.** The first 20 s miss it. The price is some lag: the slowest of 50 rows reached 99% of the hosts in 1.8 s, against 1.0 s.

## What was not done

A tighter limit on rows would hold every second to 100 kB/s. But the restored rows would then take about a minute to spread, and
meanwhile each host would look up in the bucket each machine that it was asked for. The bucket is what such a recovery is short of.

SWIM was left alone. Before these changes, the healing of a 200/200 split cost each host 330 kB, once, with the rows that had been written
meanwhile, and all saw all alive after 1.4 s.

## A second try

The target is judged by the worst minute, and on 400 real hosts that was 202 kB/s, and then 219. So the average above had flattered us.

We counted the bytes of each kind of message in the simulation above. Anti-entropy was no longer the trouble: **over four fifths were rows on their first and only way to each host.**
100 kB/s for a minute are 6 MB, and 180,000 restored rows took 4.7 of them. So a row had to become smaller. We tried that first on rows that were made up to look like the reference load's:

| bytes a row | plain | LZ4 | zstd | DEFLATE | DEFLATE, three datagrams as one |
| --- | --- | --- | --- | --- | --- |
| a restored row | 50 | 23.6 | 20.9 | 20.2 | 17.9 |
| the same, in the order of their owners | 53 | 22.3 | 18.2 | 16.9 | **13.6** |
| a takeover's row | 31 | 14.7 | 11.7 | 11.3 | **9.3** |

A restored row names its dead owner, in nine random bytes. We thought of leaving the owner out. But the rows are restored before the old leases have run out, and it is the owner's id
that makes a host hold a request, and not ask the bucket. Nor can each host read the snapshots for itself: that is the same bytes, from the bucket, and a listing of the whole index.

So datagrams for the same hosts are now sent as one under DEFLATE, and a shard's rows are published in the order of their owners (`58e8cde`). And a host that is waiting for the push
sends no digest, and waits for a second where it waited for half.

| kB/s a host, simulated once each | before | bundles | **and no digests meanwhile** |
| --- | --- | --- | --- |
| the 4 s in which the hosts meet | 227 | 192 | 197 |
| the first 10 s | 628 | 346 | 341 |
| datagrams a second in those, and calls | 1,072; 7,082 | 432; 8 | 424; 33 |
| the next 10 s | 96 | 64 | 55 |
| after that, with 3,000 takeovers a second | 70 to 71 | 59 to 65 | 53 to 56 |
| **the worst minute** | 178 | 119 | **112** |
| the slowest of 50 rows reached 99% of the hosts in | 1.9 s | 2.2 s | 2.6 s |

The simulation's processor time while machines are being taken over rose from about 4.3% of a core for each host to 5.3%. It charges nothing for sealing and sending a datagram, of which there are a third fewer.

**The target is still missed.** This simulation's names are random, and it takes every machine over within the minute, so a real run has less to send. But real hosts that are short of CPU
sent about twice the simulated bytes for each takeover, and we do not know in what messages. We expect between 110 and 160 kB/s of them. What would meet the target is to restore the rows
over some minutes, and for the reason above we still think that worse than the miss.

In the run of `ab91bc7`, hosts on a computer whose network was failing resigned, and some then sent up to 18 MB/s for a few seconds. That has not been explained.

One guess was that peers copied such a host's rows by calls, which have no rate limit. We tried to show it in the simulator, with 100 machines on each host. Twelve hosts in a hundred were cut off
for 40 s, and resigned, while each host's gossip was counted by the second. The most that any host sent in a second came at the healing: 140 kB with 100 hosts, 125 kB with 10% loss besides,
and 366 kB with 200 hosts and 5% loss. Copies were about a third of that, and it was a host that had not resigned. A run with 400 hosts was too slow to reach the healing.
So the guess is not confirmed, and the figure is still unexplained. A network that fails and recovers again and again was not tried.

## The 18 MB/s

[That run's report](../runs/scale/faults-ab91bc7.txt) has more to go by. In its eighth phase, of 20 s, twelve hosts resigned, and the busiest host sent 70 MB. The fleet wrote 121,000 rows,
and had only 6,400 cold wakes. So most were rows that had been written again, as they are by a host that sees few peers and ranks first for too much.
Such rows wait for the rate limit. But a host that resigned sent its whole queue at once, to each of 16 to 64 relays. At 20 bytes a row, 70 MB are 110,000 rows for 32 relays.
We think that this was it. The logs are gone, so it is not proved.

We first tried failing networks, with gossip alone: 100 hosts after a wipe, 12,000 rows, and 14 hosts that resigned every 20 s or so. Their link flapped, or lost three packets in four,
or held packets for 15 or 20 s in four ways. No host sent over 620 kB in a second, and there was no loop. But the worst seconds were full of answers, which grew with the questions that had been held.
Those runs queue no rows, since rescues are not part of gossip. So we read the code for whatever had no limit, and staged each:

| the most that one host sent in a second | before | after |
| --- | --- | --- |
| It resigns with 20,000 rows queued, among 16 hosts. | 3.6 MB | under 1 MB |
| It has 90,000 rows that its 13 neighbours lack. | 1.7 MB | 0.7 MB |
| 500 rounds' questions arrive together. | 4.4 MB | under 1 MB |

The first two grow with the rows, and the first also with the fleet.

**Pages are limited at their source.** A limit at each copier would still add up over 13 neighbours. And a source that shared its rate among them would keep all of them waiting, so it serves one and declines
the rest, which soon find that one to be ahead too. A newcomer is spared, or every start would take seconds longer.

**Two things still have no limit in bytes.** A process that exits sends its whole queue, once, because nobody else will. And a relay passes on whatever it is given, which its authors have limited.
