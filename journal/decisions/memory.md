# A host's memory

## The problem

A host may take 150 MB of its own, with the replica of 180,000 machines. In a fleet of 400 it took 117 MB at peak, 147 if it
had 1,000 machines, and up to 232 after every host was wiped. [journal/runs/scale.md](../runs/scale.md) has what it takes now.

All figures below were measured on a busy shared 32-core machine, once each unless they say otherwise. Memory is the resident
set, of which 23 MB is the program's own file.

## The replica: 220 bytes a row, and now 54

A row was a slot of 64 bytes, a name on the heap, and an entry in each of two B-trees and a hash table. The trees were half empty, and a
machine with a volume shared nothing with the others.

| | bytes a row | why, or why not |
| --- | --- | --- |
| as it was | 220 | |
| each row as it is sent, in an arena | about 65, estimated | Simplest. But every lookup would parse and allocate an image's name. Not built. |
| fixed slots, with the name inline | about 65, estimated | A long name needs a second path. Not built. |
| **a short record in an arena, and a shared shape** | **54** | |

A record is the name and its few numbers, as postcard. The *shape* is what one author's machines have in common, and is kept once.
The index by name and the hash table hold four bytes for a row, and read its key in the arena. The index by author holds 13.
Sorted blocks of up to 256 replace the trees. There are 64 hash tables, so that growing one holds the lock only briefly.

    cargo run --release -p roost-gossip --example scale -- --hosts 10 --machines 180000

| | before | after |
| --- | --- | --- |
| a replica of 180,000 | 39.6 MB | 9.7 MB |
| a lookup of a random name | 602 ns | 437 ns |
| a newcomer's copy, in processor time | 0.66 s | 0.60 s |

We feared that decoding a record would slow lookups. It did not, probably because there are fewer cache misses.

What it costs: a hole in the arena waits for a record of its own size, and pages are never given back. So the replica stays as large as it
has been. And machines that all have different settings share no shape, which we estimate at 100 bytes more each.

## Faults

The replica did not explain the faults: with no load, a wiped fleet stayed under 94 MB. Four real hosts showed the rest. Each had 450 machines and the
reference load. All were killed and wiped, and their bucket came back with `--max-mib-s 4`. We read `/proc/PID/status` every 20 ms, and ran one host under heaptrack.

| each step on top of the last | steady | the worst moment | a minute after the wipe |
| --- | --- | --- | --- |
| at first | 63 to 70 | 168 to 196 | 146 to 156, rising |
| eight fills at once; held requests give up their buffers | 64 to 70 | 140 to 159 | 140 to 159, rising |
| idle guests wait for a bucket that is behind | 66 to 74 | 121 to 137 | 107 to 126 |
| jemalloc | 49 to 52 | 107 to 118 | 85 to 103 |

These hosts had few peers and few rows. A fleet of 400 adds about 25 MB to each.

- **Working sets being filled** were up to 79 MB. Forks wait for the same pack of their parent, so a hundred cold wakes get their reads in one moment, and all
  were filled side by side. Now eight are, and it is under 26 MB.
- **A held request** took 48 kB of heap. Half was three of hyper's read buffers: a header or a tiny body keeps all of the buffer that it came in. It now lets go of those two. That gave only 3 MB
  for 600 requests, where we expected 9.
- **Sleeps that waited for the bucket** were 42 MB and rising, since each holds its pages as they were and packed. Now idle guests are left running while 16 sleeps have waited a second.
  That spares the bucket, and bounds the host. It saves the computer nothing: the guests take more than their sleeps did.

## The allocator

At the steady load the heap held 16 MB, and the allocator 40. Three hosts each, with the same code, and a bucket of 6 MiB/s:

| | steady | 56 s after the wipe |
| --- | --- | --- |
| mimalloc, which we had | 62 to 66 | 77 to 88 |
| the same, giving pages back at once | 53 to 54 | 75 to 81 |
| that, and collecting a hundred times as often | 52 to 54 | 72 to 74 |
| **jemalloc, with two arenas** | **51 to 55** | **59 to 61** |
| jemalloc with one arena, a background thread and smaller caches | 52 to 53 | 56 to 62 |

The system's allocator took 85 to 91 at the steady load, in another run. We left out the background thread because the same binary is the jailer, which
must have one thread.

At ten times the load for each host, jemalloc took 51 to 53 MiB where mimalloc took 89 to 94. In four runs of each, in turn, a wake cost the hosts 4.9 to 6.2 ms of processor time,
against 5.3 to 6.2. Those runs were too noisy to compare waits. So was a try on a machine of its own, where the one
usable run with jemalloc cost 5% more than the two with mimalloc. A cost of that size cannot be ruled out. The build now needs `make`.

## Idle connections

With the bucket frozen for 90 s, one of 400 hosts took 228 MB, although it held almost no requests. Clients that retry for 30 s keep 2,250 requests going for each host,
and each keeps a connection open between its attempts. hyper keeps its buffers for as long as a connection lives.

| | | |
| --- | --- | --- |
| close the connection after a refusal | not built | Every retry would then cost an accept, and with TLS a handshake, just when the host is short of time. |
| limit the idle connections | not built | The same, past the limit. And a client cannot tell whether a request that crossed the close had an effect. |
| **drop hyper's state between requests** | e213116 | The client sees no difference. |

Only hyper knows where a request ends. It polls its timeout for the next head there and nowhere else, so it is given a timer that expires at once, and then asked for its socket back.
That leans on how hyper works, so a test pauses a pipeline of requests at every byte. HTTP/2 keeps its state, since one connection carries all of a client's requests.

We opened 2,000 connections to one host, sent one request on each, and read its anonymous resident memory. Then we sent another on each, with the owner and the bucket stopped.
The last row is from `roost-test bench --hosts 2 --machines 600 --load 20 --seconds 8`, three times in turn on eight cores of their own.

| | before | after |
| --- | --- | --- |
| an idle connection | 19.6 kB | 2.7 kB |
| one with a request that is held | 22.8 kB | 18.3 kB |
| the hosts' CPU for a wake and nine other requests | 4.85, 4.75, 4.84 ms | 4.71, 4.84, 5.06 ms |

We feared the cost of making that state for every request. The runs overlap, and their means differ by 1%. Nine hosts at the reference load went from 50 MB to at most 69 in a freeze of 90 s,
and from 49 to 90 in one of 45 s that they rode out, when they also hold their deferred sleeps. In the first of those the generator could not keep up with its own retries.

## What is left

- **Many suspends that are asked for at once** each hold their pages twice until the bucket has them. Filling and suspending the machines at the start of a run takes a
  host to 135 MB for a moment, and took a full host in the large fleet to 267. We did not make them wait: the pages would only stay in their guests.
- **Held requests** are bounded at 16,384, so that a herd fits. At 18 kB each, that is far over 150 MB. The target holds for the reference load, and is no bound.
