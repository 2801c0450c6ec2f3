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
