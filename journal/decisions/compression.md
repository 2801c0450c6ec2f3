# Compression or none

## The problem

Real memory compresses well, and the reference load's does not compress at all. So the reference
load alone can show only what compression costs. The first choice, none, was made mostly on that load.
It has been made again with Linux guests, and went the other way.

## The first try

Commit `128dc90`, removed in `04483b0`: LZ4 frames of 16 chunks, with their lengths in the manifest.
The memory of three idle programs, copied into probes, was 2.7 to 4.1 times smaller. No cold wake was
faster, unless the bucket was held to 50 MiB/s, where they took half as long.

It lost to its table of frames. A manifest is written at every sleep, and the table added 48 KiB for
each GiB that a machine holds. A commit would again have cost what the machine holds.

## The forms

| form | |
| --- | --- |
| Chunk by chunk, with an offset in each entry of the page map | No table. But a cold wake reads and hashes ranges of packs before it has the map, and compaction counts in slots. Not built |
| A whole pack | One miss would read 4 MiB. Not built |
| **Frames of 64 chunks, padded to a KiB** | A length is then one byte: 4 KiB for each GiB. Built, in `a275fe8` |

Slots, hashes and the cache are all of plain chunks, so compaction and warm wakes are untouched. The
manifest has a second version, which is written only if some pack in it is compressed.

A frame is tried only if a third of its pages look ordered: 128 bytes from the middle have at most 88
different values, where noise has 101. It is kept only if it saves an eighth.

On 100 MiB of Debian's files, in blocks of that size, `lz4 -b1` gave 1.78 times at 489 MB/s in and 2,176
out. `zstd -b1` gave 2.32 times at 268 and 803. A cold wake waits for the unpacking, so we took LZ4.

## Measured

One binary, with compression switched off or on, in alternate rounds. A shared 32-core machine at a
load average near 100. None is what `56ce428` has.

| Linux, medians of 10 | none | LZ4 |
| --- | --- | --- |
| the image `base` in the bucket, MiB | 324 | 173 |
| KiB uploaded by a sleep that changed 1,140 | 1,185 | 344 |
| the same, mean, with one large compaction | 3,961 | 1,640 |
| KiB uploaded by a first sleep | 2,095 | 595 |
| KiB read during a cold wake | 38,744 | 22,899 |
| cold wake, ms | 524 | 500 |
| warm wake, ms | 244 | 231 |
| the host's CPU for a warm wake and its sleep, ms | 65 | 75 |
| the same for a cold one | 155 | 190 |

| probes, 2 hosts at 5× load, run by run | none | LZ4 |
| --- | --- | --- |
| KiB written by a sleep | 88, 88 | 92, 87, 86 |
| warm wake, p50 ms | 1.66, 1.54 | 1.56, 1.77, 1.70 |
| CPU per wake, ms | 10.2, 11.5 | 10.9, 12.0, 11.4 |

Those runs were short, and the last row looked like a cost of 5%. A profile of the same load says that it
is noise: looking and compressing were 0.2% of all samples.

## The choice

LZ4. A Linux sleep writes less than a third of the bytes, for some 10 ms of CPU beside QEMU's 260. No
wake is measurably faster while round trips are the limit.

What it costs: a miss of one page reads its whole frame, 60 to 220 KiB where it was 68. One damaged byte
can spoil 64 chunks, where it spoilt one. And a host from before this change cannot read a manifest that
has a compressed pack.
