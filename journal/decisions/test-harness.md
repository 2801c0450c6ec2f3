# One test harness, outside the product

## The problem

At `ebe6d54` the benchmark, the soak, the trials and their checker were linked into `roost`, and the command line took its
HTTP client from the load generator. Answers were judged in four places:

| judge | when | what only it caught |
| --- | --- | --- |
| the load's ledger | online, in benchmarks and soaks | on machines with many clients: a needless boot, memory from before a suspend or a volume write, a new boot that skips counts, a fork that differs from its parent |
| the checker | after a trial | everything about API calls, timing and faults |
| the soak's digest comparison | at once | nothing else read the soak's forks |
| the benchmark's report | afterwards | a machine that went back though its host was not killed |

The ledger and two of the checker's checks were one algorithm written twice, and each had rules that the other lacked.
Trials ran the ledger too, and threw its verdict away.

## Out of the binary

`roost-test` (`testing/harness`) has the three commands. The command line and the harness share `client`; `roost dev` and
the tests share `launcher`. The stripped release binary went from **31,132,032 to 25,948,896 bytes**, a sixth less, between
`ebe6d54` and `f265d3d`. We had guessed a third.

The switches that take safeguards out, and the sharding of keys over several buckets, are in `testing/hooks`. Only
`cargo build --features test-hooks` links it. In a plain build `Env::upholds` is a constant, so the code that would run without
a safeguard is dropped. The simulator needs the switches as well, and cargo unites features across `--workspace`. So the feature in
the core crates only makes room for a hook, and nothing fills it unless `roost` itself has the feature.

We considered a second host binary that passes hooks in as arguments. It needs no feature, but it would have left the branches in
the product and added parameters to `host` and `image` that only tests use.

## One checker

| option | why, or why not |
| --- | --- |
| record a benchmark, and check it afterwards | by estimate 0.8 kB a request, so 14 GB for ten minutes of 400 hosts. The load also needs the checker's help while it runs, to rewrite pages that a lost request has put in doubt |
| run the whole checker on windows of time | each of its checks would need a summary to carry from one window to the next |
| **make the checks of one machine take a stream** | chosen |

`Counters` takes a machine's operations as they end, and checks an answer once every request that was sent before it ended is over.
A trial pushes a whole history through it and then drains it; a benchmark drains it as it goes. Checks that need several machines,
or the list of faults, still run only on whole histories. Whether going back was lawful depends on the faults, which a benchmark may
learn only afterwards, so each rollback is kept and judged at the end by the trials' rule. The soak records its churn, and the checker replays it.

**Nothing that was caught is missed, as far as we can show.** Every hand-made history passes, with only names changed. The ledger's nine planted bugs and
its random lawful histories are now in `tests/histories/load.rs`, where each is checked both whole and online. The three builds that lack a
safeguard are still caught. We also gave eleven recorded trials to the old checker and the new. Every verdict was the same, and no promise had fewer
observations: `mixed` went from 164,034 to 164,835 for `nothing-lost`. Without the durable acknowledgement the new one found a fourth breach of `memory-with-disks`.

Three things differ from the ledger. A suspend sets a floor only if it names the epoch of the last answer, since a crash may have come between. A guessed
page that a digest has confirmed is a guess again after a rollback to before that digest. The soak reports wrong bytes at its end, and not at once.

**Cost.** Old and new generators drove the same two `ebe6d54` hosts in turn, at 2,000 requests a second, while other programs used 9 to 24 of 32 cores:

| | generator's cores | lateness p50, µs | p99, µs | wake p50, ms |
| --- | --- | --- | --- | --- |
| old | 0.28, 0.29, 0.35 | 131, 85, 101 | 5,177, 4,749, 407 | 3.72, 2.29, 2.27 |
| new | 0.30, 0.38, 0.39 | 73, 95, 100 | 291, 353, 403 | 2.14, 2.17, 2.33 |

So the generator takes about a sixth more CPU, and we saw no effect on the waits. (These runs had `--spin-us 0`.) We did not profile it. It now
turns each attempt into a line of history and parses that, as a trial does.

With made-up answers and no fleet, the checker took 14 to 16 µs for each answer. For 180,000 machines at 30,000 answers a second it held 2.5 GiB after
30 s and 3.0 GiB after 180 s, which eight generators would share. Memory still creeps up, because a machine that never sleeps remembers its writes in case it goes back, up
to 262,144 of them or 8 MiB. The ledger had the same limit; we did not measure its memory. These figures are from before the checker learnt to give back the room of a machine that has gone quiet.

## One generator

The trials' clients and the soak's churn joined the reference load in `generator`, behind one balancer. What a request contains is now behind
the trait `Guest`. Two settings of the load that nothing could set are gone. Rates, skews, seeds, timeouts and the trials' faults are unchanged. The soak's
reads take in one page of the root disk, and it retries every 200 ms in place of 250.

## What we guessed wrong, and what is left

We expected much less code. The harness went from 11,917 lines to about 11,760, outside `tests/`. The open and the closed loop do different work,
and the checker that remains has the rules of both that it replaced.

The Python in `scripts/` turned out to hold no second generator or checker. `scaling/` and `wakes` run `roost-test bench` and draw its figures. Two pieces remain apart:

- `scaling/report.py` matches the checker's rollbacks against the kills in `events.jsonl`, which generators on other computers never see.
- `bench_linux.py` times one Linux machine beside QEMU alone, and checks nothing. A Linux `Guest` would replace half of it.
