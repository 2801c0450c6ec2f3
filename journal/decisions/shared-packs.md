# Chunks from other hosts

**The problem.** A cold wake of a Linux machine reads tens of mebibytes, and most of them belong to
its image or to the parent that it was forked from. After a mass failover every host asks the bucket
for those same packs in the same second. A host reads each only once, but 400 hosts read it 400
times.

There are two ways to spare the bucket with the hosts' help, and we built both.

## Shared packs from a peer, or from the bucket

A pack counts as shared if another log wrote it. Rendezvous hashing of its key names a *home*. Other
hosts ask the home for a range of bytes. The home reads that from the bucket in whole blocks of
128 KiB, and holds up to 16 MiB for 10 s. It is a cache like any other: its bytes are checked against
their hashes, and whenever it is slow, busy, gone or wrong, the host reads the bucket itself.

The home holds stored bytes by their place, and does not use its cache of chunks. A cold wake reads
by place before it has the map, so it cannot yet name the chunks that it wants.

The bucket alone is the design before `8ad3fc3`. For this table, both sides were `f81abe2`, with and
without that change. They ran side by side on a busy computer, three times, with no wrong answer:

    roost-test bench --guest probe --hosts 8 --machines 400 --parents 4 --fill-mib 16 \
        --working-set-pages 2048 --volume-share 0 --load 2 --cold --warm-up-s 0 --seconds 6 --cache-mib 400

| The bucket | Shared packs | MiB read for each wake | Cold p50, ms | Cold p99, ms |
| --- | --- | --- | --- | --- |
| has room | from the bucket | 6.3, 6.8, 5.8 | 88, 102, 93 | 174, 187, 146 |
| has room | **from their home** | 1.1, 1.2, 1.1 | 103, 85, 76 | 161, 243, 301 |
| is held to 40 MiB/s | from the bucket | 19.6, 14.8, 28.7 | 5,874, 5,975, 5,337 | 10,861, 11,763, 10,998 |
| is held to 40 MiB/s | **from their home** | 3.2, 1.7, 7.8 | 2,044, 916, 3,671 | 4,469, 3,738, 6,010 |

Each run has only 28 to 80 cold wakes, so its p99 is its slowest. We kept the homes. They cut the
bucket's bytes to about a sixth, which halves the waits or better when the bucket is the limit. When
it is not, the slowest wake was worse in two runs of three, because it depends on another host's CPU.

**What we guessed wrong.** We expected this to help the wipe of 400 hosts, and it did not. That load's
machines soon rewrite what they inherit: of 112 GB that hosts fetched, 0.4 GB came through homes.

**What it does not do.** A home sends at most 128 MiB a second, and one pack has one home. If 400
hosts all want 2 MiB of one pack in the same second, most are turned away and read the bucket. So
"about once" holds for tens of hosts, or for reads that are spread over many packs.

## A warm cache on the next owner, or reading at need

Hashing already names the host that would take a machine over. In `9870243`, which the next commit
removed, an owner tells that host of a commit at most every 30 s, and it fetches the working set into
its cache. Both sides ran side by side on one busy computer, with no wrong answer:

    scripts/scale box --guest linux --hosts 4 --computers 4 --machines-per-host 20 --cache-mib 1500 \
        --phases steady:s=35,lose:s=15:rest=30,lose:s=15:rest=30,lose:s=15:rest=20

| | A lost host's machines, p50 | The slowest | Read from the bucket with no fault |
| --- | --- | --- | --- |
| **At need** | 2.6, 1.8, 1.6 s | 5.9, 3.4, 3.8 s | nothing |
| Kept warm | 2.4, 1.4, 0.6 s | 3.6, 3.7, 3.3 s | 54 MB in 35 s |

Each loss has only 8 to 36 requests, so this is a rough comparison. The warm cache was a little
quicker, and its one clear gain came while the computer was at its busiest. Most of the wait is the
lease's term and QEMU's translation, which it does not touch. It costs a second copy of every working
set, and reads that never stop: at this rate 3.5 GB/s for 180,000 machines. We read at need. Under KVM,
where a resume is quick, the reads would be a larger share of the wait, and this deserves another try.
