# The fence: a swapped head or a numbered log

## The problem

Every sleep and every volume write goes through the fence, and so does every takeover. A head makes
takeovers cheap and a log makes commits cheap. [fence.md](fence.md) chose the log on paper. This is the check.

## What was built

The head is in commit `085d9e3`, behind `ROOST_TRY_HEAD`, and was removed in `04483b0`. One object
for each name holds the record, and is swapped with `If-Match`. A commit writes its pack, and then the
head. A takeover is one read and one swap, where the log lists, reads, writes and lists again.

It runs the reference load and survives a kill. It sweeps no strays and clears no graves, which
flatters it by one listing for each takeover.

## Measured

`roost bench --hosts 3 --load 10 --kill 1 --seconds 16`, at `128dc90`. The benchmark passes no
`ROOST_` variable on, so give `--binary` a script that sets it. Three runs, with the fleets side by
side on a 32-core machine that ran nothing else. Its hypervisor withheld CPU during the first.

| | log | head |
| --- | --- | --- |
| bucket writes for each sleep | **1.05, 1.08, 1.06** | 2.06, 2.08, 2.06 |
| all bucket calls for each wake | **2.14, 2.19, 2.20** | 2.92, 2.87, 2.85 |
| volume write, p50 ms (a bucket write: 51 to 54) | **73, 56, 85** | 128, 125, 127 |
| the dead host's machines, p50 ms | 1,724, 1,467, 1,469 | 2,125, **1,439, 1,438** |
| the same, p99 ms | 3,794, 3,181, 3,280 | 4,364, **3,088, 3,146** |

## The choice

The log. The head misses two targets, 1.2 writes for each sleep and 1.3 bucket writes for a volume
write. It gains about 0.1 s on a failover of 3 s, because the lease's term is most of that wait.

A head that carries small commits inside it was not built. It would bring a volume write down to one
round trip. But each swap overwrites the last, so it must carry the same pages again until they are
spilled. By arithmetic that is 1.2 writes and four times the bytes, against a target of 2.5.

The head is much the simpler: 70 lines, and no rule about which entries may be deleted. We pay for the
log with those rules, and with the model that checks them.

The log's volume writes vary more than I expected. One that arrives during a commit waits for it and
then for its own. So the median depends on whether one of the busiest machines happens to have a volume.
