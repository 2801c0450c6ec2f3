# Compression or none

## The problem

Real memory compresses well, and the reference load's does not compress at all. So the reference
load alone can show only what compression costs.

## What was built

Commit `128dc90`, behind `ROOST_TRY_LZ4`, removed in `04483b0`. A pack is written as LZ4 frames of 16
chunks, or as it is if that is no smaller. The manifest lists the frames' lengths, so a range of chunks
is still one ranged read. The cache holds plain chunks, so a warm wake is untouched.

## On the reference load

The runs of [fence-head-or-log.md](fence-head-or-log.md).

| | none | LZ4 |
| --- | --- | --- |
| bytes written over bytes changed | 1.46, 1.51, 1.50 | 1.39, 1.38, 1.36 |
| warm wake before the kill, p50 ms | 2.90, 2.48, 2.48 | 2.98, 2.50, 2.45 |

The small gain is presumably the page map, whose nodes are often part empty.

## On real programs' memory

The writable memory of three idle programs was copied into `probe` machines, without zero or repeated
pages. Each then woke 25 times on an empty cache and read 96 scattered runs of 8 pages. One run, on
a shared 32-core machine that was busy. The cells are none / LZ4.

| | pages | smaller by | MiB read | cold p50, ms | with the bucket at 50 MiB/s |
| --- | --- | --- | --- | --- | --- |
| Node.js, an HTTP server | 1,834 | 2.9× | 7.9 / 2.6 | 79 / 83 | 181 / 92 |
| Python, with ten modules | 3,557 | 2.7× | 5.0 / 1.9 | 54 / 64 | 110 / 65 |
| Java, after compiling a class | 12,000 | 4.1× | 5.1 / 1.3 | 56 / 56 | 122 / 59 |

## The choice

None, for now. Where round trips are the limit, compression makes no wake faster. Where bandwidth is,
it halves a cold wake, and everywhere it would cut the bill for storage to about a third.

What decided it is the table of frames. A manifest is written at every sleep. By arithmetic the table
adds 48 KiB for each GiB that a machine holds, to a sleep of about 100 KiB. A commit would again cost
what the machine holds, and not what changed.

The right form puts a byte offset and a length in each entry of the page map, and compresses chunk by
chunk. A cold wake could then no longer hash a range of a pack before it has the map, so packs would
need lengths of their own too. That is a new format, and was not built. For a fleet of Linux guests
I think that it is worth building: the stored manifest has a version for it.
