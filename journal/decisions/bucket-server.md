# The local bucket

Figures are from a shared 32-core machine that was busy compiling (load average about 60), on ext4,
in runs of 3 s. Take them as ±50%. To repeat them, with `AWS_ACCESS_KEY_ID` and
`AWS_SECRET_ACCESS_KEY` set:

    roost bucket --listen 127.0.0.1:9000 --dir /tmp/bucket &
    cargo run --release -p roost-bucket --example hammer -- http://127.0.0.1:9000

## The problem

Every test and benchmark needs an S3 server. Its conditional writes must be atomic, or the fence
proves nothing. It must be durable, so that it can be killed. And it must not be what a benchmark
measures: the full fleet needs an estimated 5,000 writes of 200 KB and 10,000 reads a second.

## Options

From earlier measurements, with 64 writers racing on one key:

| server | races with one winner | 4 KiB writes/s | reads/s |
| --- | --- | --- | --- |
| `s3s-fs`, a file for each object | 0 of 200 | 2,000 | 780 |
| Ceph 16.2 | yes | 3,000 | 6,100 |
| SeaweedFS 4.48 | 200 of 200 | 6,600 | 9,800 |
| an append log behind `s3s`, without recovery or deletes | 200 of 200 | 30,800 | 102,000 |

We finished the last one. It is the only one with room to spare, it ships in the same binary, and it
can be given S3's delays and limits. SeaweedFS stays as the server that we did not write.

## How it works

- Records are appended to segments of 64 MiB, or of 4 MiB for small objects. Only the index is in memory.
- A write holds its key's lock from the check of its condition until its record is synced and in the
  index. So nothing undurable is read, listed, or the cause of a refusal.
- Each record has a sequence number, and the highest wins wherever it lies. That lets several threads
  write their own segments, and lets the compactor copy a record without its key's lock.
- A segment that is half dead is copied out and removed. So the disk holds about twice the live data
  at most, and no more is copied than is freed.
- The index counts each key's puts on disk, and keeps its tombstone until that count is zero.
- Each batch is followed by a mark, with a sync of its own, which says that it is durable. Recovery reads every head, but
  checks only the bodies after the last mark. A bad head below that mark is rot, not a crash: the server
  refuses to start rather than cut off acknowledged writes.
- A write lands at a random moment within its delay, even if its client has gone. Hosts must cope
  with that on S3, so they should meet it here.

## Results

128 clients without pause, and beside them one writer of 100 bytes, standing in for a lease. The
writes overwrite each other, so the compactor is at work too.

| | calls/s, two runs | the lease's p50 | its p99 |
| --- | --- | --- | --- |
| write 4 KiB | 43,400; 43,800 | 2.5; 2.4 ms | 12; 12 ms |
| write 200 KiB | 6,500; 6,000 | 1.8; 3.2 ms | 20; 28 ms |
| read 4 KiB, from the page cache | 97,300; 49,400 | 1.8; 5.4 ms | 7; 15 ms |
| read 200 KiB, from the page cache | 62,000; 34,700 | 2.1; 4.3 ms | 14; 15 ms |
| write 200 KiB, **with one queue for all sizes** | 3,600 (one run) | **27 ms** | 55 ms |

The last row is why bodies up to 16 KiB have their own queue, thread and file. Its lower rate may be
the machine's noise: that run's reads were also a third slower than the first run's.

In the first run the process peaked at 97 MiB. After about 4 GB of writes and a delete of everything,
its directory was down to 108 KiB within 2 s.

## Limits

- Large writes ran at the disk's speed: `dd` with a sync gave 1.4 GB/s. The full load's 1 GB/s
  leaves little for the compactor's copies. The runs above had almost nothing to copy.
- The tests kill the process and tear files by hand. None cuts the power, or fills the disk.
- Reads do not check a body's checksum; hosts check their own hashes. Rot in a segment's last batch
  [once looked like a torn write](../bugs/L37-rot-taken-for-a-torn-write.md).
- An object is held in memory until it is written, and may have 1 GiB at most. There is no copying, no
  versioning and no conditional delete.
- `s3s` is at 0.14 because later versions need Rust 1.96.
