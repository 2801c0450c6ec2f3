# Which checksum uploads carry

## The problem

One flipped bit between a host and the store lost an acknowledged volume write ([L110](../bugs/L110-spoilt-upload-is-acknowledged.md)). Only the store can refuse such a write before it is acknowledged. Reading
the ETag back is too late for a conditional write, since the spoilt entry then holds its place in the log.

## The options

The cost is the best of 60 runs over 4 MiB, on one core with SHA and carry-less multiplication. For scale, the BLAKE3 that every page gets anyway takes 121 µs for a MiB. Each store was sent a right and a spoilt upload, of
20 bytes and of 300 kB. S3 was not tried. Amazon documents all four.

| Checksum | µs for a MiB | SeaweedFS 4.48 | MinIO of 2025-01-20 | `roost bucket` before this change | In `object_store` |
| --- | ---: | --- | --- | --- | --- |
| CRC32 | 19 | refuses | refuses | refuses | no |
| CRC64-NVME | 18 | refuses | refuses | **accepts** | yes |
| SHA-256 | 594 | refuses | refuses | **accepts** | yes |
| `Content-MD5` | 1,680 | refuses | refuses | refuses | no |

The first guess was CRC64-NVME, which is one line. But it leaves a fleet on an older `roost bucket` unprotected, and it is the newest of the four, so other stores are the least likely to know it.
Amazon's SDKs send CRC32 by default, so every store that is kept up has met that. It finds every flipped bit and every burst of up to 32, and misses one in four billion of other kinds of damage.

## The choice

CRC32, added in the transport, which every writer shares. `object_store` does not know the header and S3 demands that it be signed, so the call is signed again, by the code that was there for wrong clocks.

A fleet that ran on some store must still start, even if that store ignores or rejects the header. Such a store gets `Content-MD5`, which S3 has had from its beginning. A store that has checked a CRC32 repeats it in its answer, so no
probe is needed, and the crash monitor and the tools need no start-up test: uploads carry both sums until one is accepted. The older `roost bucket` checks a CRC32 and does not repeat it, so it costs its hosts an MD5.

An upload that gets 400 or 501 is sent once more. Stores name a mismatch differently (`BadDigest`, `XAmzContentChecksumMismatch`), so no code is looked at. If the very first upload is spoilt, that client falls back to MD5 for
good, which costs only CPU.

Hosts find a store that checks neither with one spoilt upload. At first they only warned, on the guess that such a store cannot be made safe from here. That was wrong: the writer knows
the ETag of its own spoilt object, so it can replace that without giving up its place in the log. They now read every write back ([L1042](../bugs/L1042-store-that-checks-no-checksum-loses-a-write.md)).
To refuse such a store would have stopped fleets that run on one.

## What it does not cover

A page that is spoilt in the host's own memory before the checksum is made.
