# The data path in an outage of the bucket

## The problem

Once a lease can outlast an outage ([witnesses.md](witnesses.md)), everything else has to work without the bucket too. To see what did not,
we put a proxy in front of the bucket that held every call but those on `leases/` for 45 s, under the reference load on three hosts. On `18303d2`:

- Idle guests were left running as soon as 16 sleeps were late. There were 150 guests before the outage and 630 at its end.
- They all went to sleep in the first seconds after it. On 400 hosts that would be some 65,000 writes at once.
- Requests that needed no bucket had a p99 of 1.2 to 1.9 s in the last 15 s, against 6 ms before.
- Every stuck write was sent again each 3 s. A frozen bucket finds all those copies in its sockets when it thaws.

Then the old build and the new ran side by side, as debug builds on a shared computer, once. Neither gave a wrong answer or lost a guest.

| three hosts, 45 s | `18303d2` | now |
| --- | --- | --- |
| guests at the end of the outage, from about 150 | 668 | 184 |
| warm wakes in its last 15 s, of some 340 asked for | 123 | 288 |
| warm wakes' p99: before, in the worst 15 s of it, and from 15 s after | 6.5, 4.7, 10.0 ms | 7.7, 6.9, 9.2 ms |
| commits in the first second after it | 637 | 190 |
| commits a second in the next 14, where 22 are usual | 24 | 58 |
| the largest host's memory | 85 MB | 95 MB |

The old build's slow requests did not come back in that run. They need a machine whose volume writer gives up while others still ask for it.

## Sleeps are deferred, and go one at a time

Nobody waits for an idle machine's sleep. While the bucket is behind, the guest ends as usual, but its capture waits before it is packed. So it holds only
its changed pages, and a later sleep of the same machine replaces it. The machine shows as running meanwhile. Anything that is queued behind the sleep,
such as a suspend, a move or a flush, releases it at once. So does a root disk that is due for its flush.

| for the pages | |
| --- | --- |
| keep the guests, as before | The host's own memory hardly grows. But the guests are four times as many after 45 s, which a computer with Linux guests has no room for. |
| spill them to the cache's disk | The cache may be wiped at any time, which would then lose a living host's state. Not built. |
| **hold them up to 24 MiB, and keep guests beyond that** | The reference load reaches that bound after about 40 s. |

| for the pace afterwards | |
| --- | --- |
| an adaptive limit, as for cold wakes | It finds the bucket's limit by filling it until writes take their target, and volume writes would take as long. Not built. |
| a fixed rate | It is too slow for a busy host or too fast for a slow bucket. Not built. |
| **one upload in flight for each host** | It slows with the bucket, and needs no number. New sleeps do not queue behind it, so it ends at any load. |

A host catches up on 45 s in about 15 s, at two to three times its usual rate of writes.

While the bucket answers nothing, the calls that no request waits for are sent one a second, and any answer lifts that. In virtual time, 30 callers then send
fewer than 90 calls in 45 s. Behind our proxy the leases' answers kept lifting it, and 93 MiB of stale copies reached the bucket at the thaw, against 144 before. With the bucket's process stopped for 90 s it was 25 MiB against 81, and neither build lost anything. Volume writes are not held back.

## What waited behind a volume write

We had assumed that a probe holds every request behind a blocked volume write. It holds only that write's answer. The host did the rest, in two ways.

- When the writer had given up, the machine counted as idle. Its gate was closed for a pause that could not finish, for 6 s at a time. A machine is now not put
  to sleep while a commit of its volume has taken over half a second.
- A guest is given 128 requests at once. With clients that retry for 30 s, a machine with about 40 requests a second would fill that with stuck writes.
  The host cannot tell which requests will write, and a higher limit would only move the cliff. So while the volume is stalled, a newcomer evicts the oldest, which gets 502.

## Together with witnesses

The runs above were made before a lease could outlast an outage. Measured together, the two seemed to miss in two ways.

### The freeze of 45 s

The simulator gave a wake p99 of 24 s with `--ride-out-s 55`. The cause was its guest, which did nothing else while it waited for its volume. So every request for a machine
with a stuck write needed the bucket, and was still counted as a wake. The probe holds only that write's answer, and at the peak the simulated guest now does the same. Elsewhere it
still blocks, since a real guest may. Nothing in the host was changed for this.

| `faults_at_peak freeze-45 --hosts 20`, one seed | the guest blocks | like the probe |
| --- | --- | --- |
| p99 of wakes, which is 8 ms when calm | 23.4 s | 9 ms |
| answers of 502 | 11,328 | 1,177 |
| never served | 2,551 | 255 |

Real processes never had the fault. With 10 hosts and 4,500 machines, a tenth with a volume, all 3,233 warm wakes in the freeze were served, the slowest in 0.35 s, and only volume writes
got 502. A host took at most 94 MB. The p99 of wakes was 4.1 times the steady one, so that run **does not show the target of twice**. The computer was shared, at a load average over 100,
and the slow wakes fell in the 6 s in which the generator also sent late.

A later run of nine hosts with 4,050 machines, on `1d89a78`, had eight cores to itself for the first 40 s of the freeze. In those, no request that needed no bucket took over 6 ms. Then other work
filled the cores. Over the whole freeze the p99 of warm wakes was 4.9 ms against 3.0, and that of running machines 2.4 ms against 1.1, **which misses twice by a little.** From 15 s after, with the cores still full, it was 12 ms against 3.0.

### A freeze that outlasts the ride-out

Once a host's lease had lapsed, it held every request for 9 s. Now a call that is put off is refused at once if the lease has been lapsed for a second and its last write has failed.

- The last condition spares a host that was only paused. Its lapse looks old, but it ends with the next write.
- The request is still offered to its owner first, because the bucket may be away for the entry host alone. A lapsed owner has always declined at once, and it holds nothing.
  In the simulator the refusals' p99 falls from 9.0 s to 3 ms. They are some 55 times as many, and the hosts' CPU is 22% during the freeze, against 20% before and 12% when calm.
- The price is that a request which comes just after the bucket is back is refused too, until the lease has been written. `a_bucket_outage_of_a_minute_only_pauses_the_fleet` failed on
  that, since it sent requests in that very instant and did not retry. No host that refuses at once can pass it. It now retries refusals, within the same 3 s.

| 10 real hosts, frozen for 90 s with `--ride-out-s 55` | holding | refusing |
| --- | --- | --- |
| requests held by the whole fleet, 20 to 35 s into the lapse | 12,000 to 14,000 | under 200 |
| the longest that a host held a request and then refused it | 11.0 s | 2.4 s, or 9.2 s if its machine had a volume |
| the largest host's memory | 150 MB | 134 MB |
| p99 of warm wakes from 15 s after the end | 2.75 s, 47 times the steady one | 31 ms, 2.14 times |

These are one run each, of debug builds, on a computer that others kept 90 to 100% busy, and the first had been through a freeze of 45 s before. **2.14 misses the target of 2.** The simulator
gives 8 ms against 8 either way. Memory still rose by 39 MB during the lapse. We take that to be the retrying clients' connections, about 1,600 a host, but did not measure it.

    scripts/scale box --hosts 10 --computers 5 --machines-per-host 450 --host-arg=--ride-out-s=55 \
        --phases steady:s=15,freeze:s=90:rest=35

### The wait after a wipe

With `--phases steady:s=10,wipe:rest=40` and the default ride-out, the new hosts had leases 1.7 to 2.1 s after the loss, the old leases ended at 9.3 to 9.4 s, and the first answer left its host
at 9.5 s. The report, which goes by what clients saw, says 10.0 s. So observers do count from their first listing, and **the 10 s hold only if hosts are back within about 2 s.** Only the first
answers come by then: cold wakes that were due in the first second were served after up to 12.9 s, with a retry. Counting from the bucket's own timestamps would save the 2 s. We did not build
that, since it would rest a lease's safety on the bucket's clocks. The burst of gossip after a wipe is [as it was](gossip-floods.md).

## What is left

- A volume write is answered with 502 after 9 s, as often as it is retried. It has reached the guest, so 503 would not be true.
- A Linux guest syncs its disks as it goes to sleep. If it has unsynced writes to a volume just then, it stays paused until the bucket is back. We found this by reading, and have run no Linux guest through an outage.
- Past the 24 MiB, the guests that were kept go to sleep together at the end. With Linux guests that is nearly all of them, and only the limit on large uploads paces them.
- A crash during an outage loses the memory of every deferred sleep, as it would have lost those guests.
