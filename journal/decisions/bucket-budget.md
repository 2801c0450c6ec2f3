# A host's budget for the bucket

This is now the rate limit in [the limiter](limiter.md). [Backing off by folder](backing-off.md) changed when it falls, and by how much.

## The problem

A host dies, 1,000 machines are asked for at once, and the bucket serves 1,000 calls a second. The
bucket refuses calls blindly, lease renewals among them. Putting renewals first in a host's own queue
does nothing about that. Leases are safe only if all hosts together leave the bucket little to refuse.

## Options

Simulated in virtual time, with the real budget: 1,000 wakes of 9 calls in 6 steps, and each lease
renewed every 700 ms, or after 100 ms if refused. The worst of five seeds; the bucket can save up one
second of calls. Run `cargo test -p roost-store --test bucket -- --nocapture`.

| | hosts | renewals refused | longest gap in a lease | last wake |
| --- | --- | --- | --- | --- |
| each call backs off by itself, 50 ms doubling to 1 s, as SDKs do | 8 | 95% | 7.5 s | 9.1 s |
| **one rate for each host, cut at a refusal** | 2 | 1.7% | 0.87 s | 8.4 s |
| | 8 | 1.5% | 0.87 s | 8.7 s |
| | 32 | 1.0% | 0.87 s | 8.9 s |
| | 100 | 1.4% | 0.93 s | 9.9 s |

Backing off call by call loses leases: thousands of retries snap up each free place. The shared rate
costs no throughput. If the bucket can save up only 100 ms, the longest gap is 1.05 s at 100 hosts.

Two more were weighed and not built:

- *A window of calls in flight, as in TCP.* The limit is on a rate, and a refusal comes back at once.
  By estimate, a window of one at 25 ms is still 40 calls a second, so 25 hosts would fill the bucket.
- *A rate that rises by a fixed step.* A step small enough for 100 hosts takes one host many seconds to
  recover from. A step for each success has the same fault.

## The choice

A refusal cuts the host's rate to 70%. After t seconds it is `1 + t/2 + 8t⁶` times that: level at
first, then steep. Two seconds after the last cut there is no limit, so a bucket that never refuses
is never paced. Leases skip the queue. Waiting calls go next, but one start in five is a suspend's.
Background work got what was left, one call at a time. It has had a small share since
[L26](../bugs/L26-busy-volumes-starve-flushes.md).

Against a real `roost bucket` on a shared 32-core machine (the `stampede` example of `roost-bucket`: 8
budgets, real sockets, one run), 25 of 446 renewals failed, or 5.6%. The last wake ended after
9.1 s. That is nearly four times the simulated share, so **a lease must be retried soon after a
refusal**. We have not found the cause of the difference.

The median wake there took 6.4 s. Queues are first come, first served by call, so all wakes advance
together and finish late. Wakes and takeovers now go in whole and in turn, in front of the
budget: see [mass-recovery.md](mass-recovery.md).

## After an outage

Simulated: 60 s of outage under 500 readers, and then the time for 100 new calls to finish.

| the bucket | back after |
| --- | --- |
| refused connections | 40 ms |
| hung | 40 ms |
| refused every call with `SlowDown` | 1.9 s |

A call in flight for 1 s stops counting against its window, so hung calls hold up new ones for 1 s at
worst. The hung call itself waits out its timeout: 1.5 s for a read, doubled at each of two retries,
and 3 s for a write, plus 1 s for each MiB. A read of chunks goes on for as long as bytes come.

## The client

`object_store` signs and parses, with its retries off. We gave it our own HTTP client, for two reasons.

- Its errors hide what matters. On a create, 409 (try again) and 412 (you lost) are both
  `AlreadyExists`. A missing bucket is `NotFound`, like a missing key. We sort answers where the status
  and S3's code can still be seen. A 503 counts as "no effect" only with the code `SlowDown`.
- Root certificates are loaded at the first `https` call, so a local fleet never loads them.

Payloads are not signed. SHA-256 ran at 1.4 GB/s here (`openssl speed`), which would be 0.14 ms on each
side for a 200 KB commit. Hosts check their own hashes on what they read.

## The start-up test

Three writers race to create one key, while three race to replace another. Then a stale ETag must be
refused, and a read must give the winner. That is 10 calls in 4 round trips. 400 clients at once all
passed within 0.5 s on `roost bucket` with no added delay.

We guessed that racers were free, and began with four, one race after the other. On SeaweedFS that took
4 s: racers on one key often finish a second apart (0.02, 0.02, 1.02 and 2.03 s in one race). With three,
and both races at once, it took 1.0 s in three runs of three. So few racers catch a store that ignores
conditions every time, but one with a narrow race only sometimes.
