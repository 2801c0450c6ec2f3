# Measuring: the load, the floor and their traps

The number that matters is the p99 wait of a request that wakes a machine. It is about 3 ms, so a
careless tool can add a third to it, or hide a stall altogether. `roost-test bench` is the tool. It lives
in `testing/harness`, which depends on none of the host's crates ([test-harness.md](test-harness.md)).

All figures here were measured on a shared 32-core machine, mostly while compilers ran beside it.
They explain choices. They are not results.

## The load

Per host: 450 machines, 75 requests a second, a tenth of them to a sleeping machine. Arrivals are a
Poisson process, and each request enters at a random host. The loop is open: a request goes when it
is due, whatever became of the last one. Its wait runs from when it was due, through any retries.
One that is never served sorts as the slowest, and prints as `never`.

**Who is asleep.** Asking the fleet would be load of its own. The generator knows when it last used
each machine. For 95% of the idle timeout it treats the machine as awake. From 0.7 s after the
timeout it treats it as asleep. In between it leaves it alone. The report counts the wrong guesses:
none in 8,917 requests at 1×; 219 in 89,982 at 10×, when the generator itself was starved of CPU.

**The idle timeout** has to leave a tenth awake. The picker was played against ideal machines:

| timeout | awake, 8 hosts | awake, 400 hosts |
| --- | --- | --- |
| 2.5 s | 9.8% | 8.1% |
| **2.8 s** | 10.9% | 9.1% |

A real fleet of 8 gave 10.7%. Sleepers are drawn by Zipf 1.0 over a fixed popularity. Other requests
go by Zipf 1.0 over those awake, the longest awake first. So a few machines never sleep.

**The working set** is 32 runs of 8 pages. 5% of it moves at each wake. Moving onto zero pages would
cost a host nothing to fetch. So each run slides inside a plot of 12 pages that all hold data, and a
machine holds 1.5 MiB. The price: a run never leaves its plot, and a host that fetches a little more
than it was asked for gets every neighbour. `--move-randomly` is the hard case.

## Sending on time

Lateness at 600 requests a second, from `--hosts 2 --load 4`:

| timer | p50 | p90 | p99 | generator's cores | others' cores |
| --- | --- | --- | --- | --- | --- |
| tokio's `sleep_until` | 1,070 µs | 1,690 µs | 3,190 µs | 0.06 | 20 |
| a timerfd | 38 µs | 60 µs | 123 µs | 0.05 | 2 |
| **a timerfd 150 µs early, then polling** | 0 µs | 7 µs | 118 µs | 0.12 | 13 |

tokio's timer rounds up to a millisecond, which is most of the floor. Polling goes through the event
loop, so answers are still read meanwhile. The request is built before it is due and checked after
its time is taken. Each thread has its own connections. Lateness stays in the wait, and is reported.

## The floor

Start a trivial process, copy 256 pages into it, get one reply over a socket. Medians of 500, back
to back and 2 ms apart:

| process | back to back | 2 ms apart |
| --- | --- | --- |
| Rust with its standard library | 1.37 ms | 1.42 ms |
| C, dynamic | 1.12 ms | 1.21 ms |
| C, static | 1.21 ms | 1.11 ms |

A higher floor flatters every ratio, so the process is `no_std` Rust that does what the C did. It is
compiled by the build and run from memory. Using the `roost` binary was ruled out: the floor would
then rise whenever Roost grew.

The floor is taken at rest and again under load, and ratios use the lower. In one run the two were
1.25 and 3.22 ms. On a busy machine both rise: at rest it ranged from 1.2 to over 3 ms in one hour.
So the report says `NOISY` when other programs used over two cores, and `LATE` when the generator
was. Don't quote such a run.

## Checking every answer

Allowing one request per machine at a time would make checking easy, and would close the loop on the
hottest machine. Instead requests overlap. Each answer has an epoch and a counter, which give the
order that the guest took them in. A ledger replays them in that order, keeping each page as the sum
of its words, and compares name, boot id, counter and digest.

A request with no answer may explain one skipped counter, and its pages become guesses. A digest
that differs over guessed pages is *undecided*, not right, and the next request rewrites them. Three
runs with a killed host left 0, 1 and 7 answers undecided, of 85,000, 25,000 and 47,000. After a
crash the ledger undoes its own writes back to the guest's counter and goes on checking. Going back
is wrong unless that machine's host was killed or its cache wiped. Volumes are read back at the end.

The ledger is tested both ways: random lawful histories with crashes must pass, and nine broken
promises must each be caught. It does not check the root disk's 60 s bound. `roost trial` does.

## Costs

A guest uses about 2.5 ms of CPU in its life, and `/proc` counts in ticks of 10 ms. Living processes
are read from their CPU clocks. Dead ones are in their parent's total, which the kernel sums exactly.
The bucket's writes are split by the hosts' own counters. "Bytes changed" is the generator's count of
distinct pages written between two sleeps. It leaves out the guest's own pages, so it errs against Roost.

## Mistakes made

- **Set-up is part of the experiment.** At first a machine's last act before the load was its fill,
  so that was the working set its host recorded. Forks of a parent that had written 64 MiB spent
  80 ms (p90) in waking, and forks given a new working set took 28 bucket reads. Set-up now ends with
  one real wake, whose working set forks inherit. Those became 2.2 ms and one read.
  Both cliffs are real, but belong to other rows.
- **Throughput was counted by when requests were due.** An overloaded host then got credit for a
  backlog that it served 15 s later. It is now counted by when answers come.
- **A fork that had never answered had no known host,** so a dead host's forks were counted among
  "the others", with waits of 4 s. The host now comes from the answer to the create.

## Limits

- Forks of one parent share a working set, and so a host's cache. The report says when it uses forks.
- Each shard draws its own Zipf, so with N shards the hottest machine gets less than it would with one.
- Past about 60× the fleet runs out of sleepers (an estimate, from the 0.7 s). Add `--machines`.
- A host's CPU and memory are measured only in a fleet that the benchmark started.

## Commands

Each follows `roost bench --hosts 8 --load 10`.

| what | flags |
| --- | --- |
| cold wakes | `--wipe-every-s 1`, or `--cold` for each machine's first wake |
| a 4 GiB machine holding 1 GiB | `--memory-mib 4096 --fill-mib 1024 --parents 1 --volume-share 0` |
| the 10,000th wake | `--machines 60 --age-wakes 10000`, against `--age-wakes 10`; add `--cold` |
| a cache a third of the data | `--cache-mib 225` |
| other working sets | `--working-set-pages 16`; `--working-set-pages 8192 --parents 8 --volume-share 0` |
| half of it moving at random | `--moving-share 0.5 --move-randomly` |
| a herd | `--herd 1000` |
| a host killed | `--kill 1` |
| overload | more `--machines`, and `--patience-s 0` |
| another build | `--binary PATH` |

`scripts/against-nginx` times two hosts beside two nginx hops. From several machines, run
`roost bench --addresses … --name-prefix run1 --shard I/N --save I.record` on each; they wait for one
another. Then `roost bench --merge *.record`.
