# Scale

*This page was once the project's page on scale, and is kept as it was. [The benchmarks](../../docs/benchmarks.md) have the latest figures.*

400 real hosts with 180,000 machines served 30,000 requests a second for five minutes, 3,000 of them wakes, with none
wrong and none refused. A wake's p99 was 1.2 times that in fleets of 8 on the same computers. The fleet also carried the loss of 40 hosts.

**It did not carry an even split of 60 s.** As that healed, healthy hosts revoked each other 355 times in 100 s. After that,
**10,616 answers were judged wrong.** We reproduced such verdicts with a fault of the load generator's, but cannot clear each one. Losing every host at peak
also broke promises. The revocations and the generator have both been fixed since, and **neither fix has run on 400 real hosts.** [The misses](#why-the-misses) are below, and [the journal](running-400-hosts.md) has the earlier runs.

## The hardware

| | computers | each |
| --- | --- | --- |
| hosts | 30, with 13 or 14 hosts on each | 8 cores, 32 GiB |
| `roost bucket --get-ms 25 --put-ms 50` | 18, **sharing the keys** | 4 cores, 16 GiB |
| generators | 8 | 4 cores, 16 GiB |
| the watcher | 1 | 4 cores, 16 GiB |

All were virtual machines on shared servers. Packets of 1,500 bytes went through tunnels that use the
machines' own cores, and a round trip took about 3 ms. Such machines differ in speed from one hour to the next: earlier runs had a wake's p99
at 6.4 to 17 ms. So compare waits here with each other, and see [performance.md](performance.md) for a quiet computer.

One machine in ten has a volume and data of its own. The rest are **forks of 16 parents**. One host was
given 550 machines more than its share, with their load, so as to be full.

A host is *lost* when it and all its children are killed at once, as if its computer had gone. Nothing then ends its
lease for it. Its computer's kernel did go on refusing connections, which a dead one would not.

A request is retried for 30 s from when it was due. A generator has 16,384 sockets, and past that requests queue for one.
So after a fault the fleet gets all that it has missed, at once.

## The targets

All are **measured** on that hardware, once, with commit 29a281d, and at the full load unless the row says otherwise. The faults followed one another
in one run ([every phase](scale/400-hosts.json)). The two rows without load are from [a fresh fleet](scale/400-hosts-at-rest.json). Later changes have not been run at this size.

| what | target | result | |
| --- | --- | --- | --- |
| requests, for 5 minutes | 30,000 a second, 3,000 of them wakes; none wrong or refused | 30,087, with 3,008 wakes; none wrong, none refused | met |
| wake p99 | within 2× that of 8 hosts | 22.5 ms, against 18.9. No wake was cold | met |
| gossip sent by a host | ≤ 50 kB/s | 7.8 kB/s; the busiest 12.4 | met |
| the same at 3× load | no higher | 2.63 kB/s at 1× and 2.64 at 3×, on 25 hosts | met on an earlier build, 6bb210e |
| rows written by a host | ≤ 1 a second | 0.0007, most of them the measurement's own | met |
| a new machine known to 99% of hosts | ≤ 2 s | the slowest of 61 took 0.87 s | met |
| a change of owner, likewise | ≤ 2 s | the slowest of 4 took 0.58 s, or 0.97 s from the old owner's last word | met |
| a host's own memory | ≤ 150 MB | 77 MB, and 100 for the largest | met |
| the same under faults | | the largest: 129 MB with 40 lost, 179 with all lost, 192 after the even split | **missed** |
| an idle host, with the full replica | ≤ 1% of a core | 0.75%, and 1.25 for the busiest of 400 | met on average |
| a wiped host ready | ≤ 5 s | five at once within 3 s; 40 at once within 6 s | met, but not for 40 |
| without slowing its source | | requests there over 10 ms: 6.3% while five were copying, and 1.3% otherwise. With 40, 12% and 2.7% | **missed**¹ |
| a full host lost | each machine asked for answers in 5 s; bucket calls rise ≤ 25% | not measured: it fell among the revocations, when that host had 129 machines left | met on earlier builds² |
| 40 hosts lost | all asked for answer in 10 s; no healthy host revoked | none revoked. Their machines: p50 1.1 s, p99 6.6 s, the slowest 7.2 s. 100 requests that had entered at those hosts got no answer | met, but for those 100 |
| a 200/200 split for 60 s | promises hold; replicas agree in 10 s | 376 leases lost. Refusals after up to 17.8 s. Replicas did not agree before the next fault | **missed** |
| a 40/360 split for 60 s | the same | exactly the 40 were revoked. Four refusals left a host after 10 s, by 0.5 s at most, and 5,000 attempts took longer than 10 s at the client. It came straight after the revocations. Agreement was not shown, since machines kept moving | **missed** |
| every host lost and wiped, with no load | first answers in 10 s; all listed in 2 minutes; the bucket not swamped | 200 machines asked for all answered in 2.5 to 3.9 s. All listed in 16 s, at 6,400 calls a second | met |
| the same at peak | | first answers within 3.4 s, and all listed in 35 s. But the bucket was swamped: 91% of the next 125 s of load was served, much of it late. 6 healthy hosts were revoked | **missed** |
| creating all 180,000 | ≥ 2,000 a second | 8,071 | met |

Over the whole run 23,743,773 answers were right, and 10,616 were judged wrong. 260,415 could not be judged, because a request that got
no answer may have written their pages. Machines went back to saved state 25,714 times on hosts that we had not harmed.
At the end all 18,000 volumes were read back.

¹ With one host at a time, an earlier build had 0.71% and 0.74%.

² With 6bb210e and 00fa7ac, hosts of 983 and 986 machines: the slowest request took 3.5 and 3.9 s, and calls rose 5% where the 30 s before were calm.

### Why the misses

- **The even split.** No host was revoked while it lasted, though two lost their leases in its first seconds, when one computer fell silent. At the healing,
  80,000 lines were dialled again, 130,000 held requests went on, and the generators sent their queues. The hosts' computers were at 99% for 4 s, and up to a tenth of the
  generators' packets had to be sent again. Ten seconds later the first host was revoked as cut off. The victims were on nearly every computer. We infer that overload looked like a split, since a
  ping has 1 s, and that each revocation added to the load. A revoked host's awake machines lose their unsaved memory, which is the 25,714.
  The three even splits before this one lost no lease. Two of those had a generator that dropped what it could not send at once, and the third lasted 30 s.
  Since commit 2ff2365 a large fleet gives a peer a hearing before it revokes it, which holds in the simulator ([losing-many.md](../decisions/losing-many.md)).
  Its price there is that a 40/360 split is all revoked only after 19.4 s.
- **The wrong answers.** All came after the even split, and the first 92 s after its healing. The judge allows that a request with no answer may take effect for 10 s after its client gave up. But the generator's
  kernel goes on sending a closed connection's bytes, so on a lossy network a request can arrive later than that, and be lawfully served. Its write then spoils the judge's later sums.
  The records name 225 of the machines, and 159 of those began with a counter that had skipped. Each of the 225 had had a request given up at least 11 s before, which only 11% of all machines ever had.
  Where there was just one, it was 11 to 34 s before. The records do not hold each request, so **this is not proven,** and a real fault could hide among them.
  On one computer we dropped the packets to one of two healthy hosts for 45 s. That gave the same kinds of verdict in three runs of three, and none in three
  once the generator reset the connections that it gave up (commit 2c22bb2). The judge's rules are unchanged.
- **With 40 lost,** every lease had ended 2.9 s after the kill. The rest of the 7.2 s came after that, while the data servers sent up to 830 MB/s. In a shorter run the slowest took 3.3 s.
- **Every host lost at peak** asks for 3,000 cold wakes a second, and the 17 data servers sent up to 1.9 GB/s. Hosts take on
  what the bucket can feed and refuse the rest. Of what was due in the first 10 s, two thirds was served within its retries, and nearly all after 100 s. S3 has far more bandwidth, but was not tried.
  No lease lapsed. But 6 hosts, all on one computer, were revoked as cut off. 1,059 refusals left a host after 10 to 13.4 s. Some 60,000 more attempts took over 10 s at the client,
  where the tunnels were losing packets, and of those 11,600 at live hosts had no answer in 30 s. Two shorter runs just before were better: 98% and 92% served, no lease lost, and no refusal held for 10 s.
- **A request that enters at a host as it dies** may get neither an answer nor a reset. A reset is sent once, and a dead computer sends none. Each of the 100 was of this kind, and no other request went unserved
  when 40 were lost. No host can help this. **A client needs a timeout** or TCP keepalives, and should then treat the request as a 502: it may have had its effect. The generator waits for its whole 30 s, and so never retries these.
- **Memory under faults** rose while requests were held and cold wakes were being read. With all lost, the median was 106 MB. [memory.md](../decisions/memory.md) says what it is made of.
- **In a split,** a request that enters on the wrong side is held for 9 s and refused as retryable. That leaves 1 s for a busy computer or a lost packet, which was not enough.

## Against the size of the fleet

![Wait, gossip, memory and bucket calls against the number of hosts](scale/plots.svg)

**Measured,** with the same commit on the same computers. Only the size of a fleet changes. Each time they ran 400 hosts
at 30,000 requests a second, as so many separate fleets with their hosts interleaved. Waits are of all those fleets together,
bucket calls are their mean, and the rest is of one. No answer was wrong or refused.

| hosts | fleets | seconds | wake p50, p99, ms | no wake, p99 | gossip, kB/s | memory, MB | bucket calls a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 50 | 60 | 4.7, 18.9 | 17.4 | 1.3 | 48 | 108 |
| 25 | 16 | 35 | 5.3, 22.5 | 19.5 | 2.6 | 48 | 265 |
| 100 | 4 | 35 | 5.3, 17.9 | 14.6 | 7.2 | 53 | 1,002 |
| 400 | 1 | 303 | 5.4, 22.5 | 21.5 | 7.8 | 77 | 4,164 |

## A row for every request

What it would cost to record activity in rows, **measured** for [50 s](scale/400-hosts-a-row-each.json) with the same commit, computers and load. The test build is
`--features test-hooks`, run with `ROOST_SABOTAGE=quiet-activity`.

| | a row for each request | as shipped |
| --- | --- | --- |
| rows written by the fleet, a second | 30,000 | 0.3 |
| gossip sent by a host, kB/s (the busiest) | 377 (768) | 7.8 (12.4) |
| a host's CPU, cores | 0.20 | 0.08 |
| a new machine known to 99%: median, worst | 0.63 s, 0.70 s of 10 | 0.32 s, 0.87 s of 61 |
| wake p99 | 40 ms | 22.5 ms |

It costs 48 times the gossip, and doubles the usual lag. In an earlier run it once took 3.0 s. It does not lag without
end, because a second defence stays in the test build: each host has a budget for sending rows, and a
row that waits is replaced by the next for the same machine.

## 1,000 hosts and 750,000 machines

**Simulated,** in one run: gossip's real code on 1,000 hosts, each with its own replica of all 750,000 machines, with 1% loss. It was of commit 181b6b6, and took
36 minutes and 45 GB on a shared 32-core machine.

    cargo run --release -p roost-gossip --example scale -- --hosts 1000 --machines 750000 --threads 12

| | result |
| --- | --- |
| gossip at peak, a host | 12.3 kB/s, and 19.4 for the busiest |
| gossip's CPU at peak, with the simulator's own | 0.18% of a core |
| a change of owner known to 99%, worst | 0.39 s |
| creating 2,000 machines a second | 92 kB/s; known to 99% in 1.0 s at worst |
| replicas agree after a 100/900 and a 500/500 split of 60 s | 3.4 s and 2.4 s |
| 100 hosts killed, and their 75,000 machines all taken in 5 s | 335 kB/s and 16% of a core; known to 99% in 1.1 s at worst |
| the replica, and the rest of gossip | 41.5 MB, and 44 after the faults |
| a newcomer | copies 22 MB, in 339 calls |

**Whole hosts** were also **simulated,** with their leases, fences and rescue: 1,000 of them, but with fewer machines, and with requests only for those of the lost hosts.
That bucket takes about 30 ms and never runs short. It was of commit 8bd62e3. The first two rows take 4 minutes and 2 GB each, and the third 31 minutes and 6 GB.

    cargo run --release -p roost-sim --example mass_failure -- tenth --hosts 1000 --machines 10000

| lost | machines | requests a second | the slowest | calls on leases in the busiest second | other calls, likewise |
| --- | --- | --- | --- | --- | --- |
| one host | 10,000 | 100 | 2.8 s | 2,200 | 51 |
| 100 hosts | 10,000 | 1,000 | 2.9 s | 6,300 | 3,700 |
| 100 hosts | 75,000 | 1,000 | 3.1 s | 6,500 | 11,600 |

Without a fault, the leases take about 1,700 calls a second. A run with every host lost was too slow to finish, and was stopped after 7 simulated seconds. The first of them had 16,900 calls on leases.

**Extrapolated** to that fleet at peak: about 16,000 bucket calls a second, and about 142 MB for a host. That is 77 MB measured at 400 hosts, 32 more for the replica, 20 for 600 more peers,
and 15 for 300 more machines of its own.

**Memory grows fastest.** A row takes 55 bytes, with 10 hosts or with 1,000. Every host holds every row and a line to every peer,
so the fleet's total goes with the square of its size. So does the gossip that a mass rescue costs, for some seconds. At 450 machines a host, 150 MB is passed near 1,500 hosts, and a gigabyte near
15,000. **The design ends at the leases.** They share one prefix, which S3 rates at 3,500 writes a second,
and that is 2,100 hosts. Beyond it, run several fleets. These limits are extrapolated.

## The S3 bill

From the five **measured** minutes, as if the peak lasted all month, at $5 a million writes or lists and $0.40
a million reads:

| | a second | a month |
| --- | --- | --- |
| writes: one for each sleep | 3,008 | $39,500 |
| writes: leases | 667 | $8,800 |
| writes: volumes, and the rest | 311 | $4,100 |
| lists | 41 | $530 |
| reads | 1.8 | $2 |
| deletes, and 328 MB/s written | 136 | free within a region |
| storage: 102 GB at the end, and still growing. If every machine filled its 64 MiB, 12 TB | | $2 to $280 |
| **in all** | **4,164** | **about $53,000**, or 29 cents a machine |

Three quarters of it is sleeps, so the idle timeout sets the bill. The reference load implies one of under 3 s.

## On one computer

*The commands here and in the next section have changed since. [The guide](../../docs/internals/running-at-scale.md) has the present ones.*

    cargo build --release && scripts/scale box

That runs 25, 100 and 400 hosts in turn. It kills one, then a tenth, then all, checks the answers and the limits, and leaves
figures and plots in `target/scale`. It gives each host as many machines as the cores can carry, and the load goes with them.

**The figures below were taken with the hosts niced,** so that the bucket and the generator got the cores first. That made the test easier, and the
command no longer does it. So expect worse: without it, 25 and 100 hosts last passed at 00fa7ac, and of the last build only 50 have been run.

**Measured** once, with commit e8efde7 on a 32-core AMD EPYC virtual machine. Its cores spent a fifth as long waiting for the server under it as running. It took 14 minutes, with **100 machines
a host, not 450,** and so 22% of the reference load. No answer was wrong, and every volume was read back.

| hosts | requests a second | wake p50, p99, ms | gossip, kB/s | memory, MB | idle, % | slowest request to a lost host's machine: one, a tenth, all |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 420 | 2.0, 3.5 | 1.8 | 39 | 0.32 | 2.6, 2.7, 3.4 s |
| 100 | 1,663 | 2.4, 4.5 | 4.4 | 41 | 0.59 | 2.8, 3.1, 5.1 s |
| 400 | 6,661 | 5.0, 30 | 5.7 | 51 | 0.40 | 2.9, 3.9, 48 s |

**On 32 cores the 400 fail three of the checks, so the command ends with an error.** They carry the steady load, and the loss of one host and of a tenth.
With all lost, 83% of the load was served, 48 healthy leases were lost, 4,365 refusals left a host after 10 to 16 s, and 30 requests got no answer.

The steady load takes half of the cores, and a restart wanted all of them for 35 s. In a profile, 29% went on the 160,000 handshakes between hosts and up to 21% on filling 400 replicas.
Hosts then stall, and their leases lapse. In a pair of runs on a slightly earlier build, 99.6% was served and 39 leases were lost; **without the niceness, 27% was served** and 11 were lost,
because the bucket starved instead. [The journal](running-400-hosts.md#400-hosts-on-32-cores) has those. We have not tried a larger computer.
The first two sizes passed, and this runs only them:

    scripts/scale box --hosts 25 100 --machines-per-host 100

CI runs 50 hosts with 10 machines each: `scripts/test fleet`. For splits on one computer, see `roost-test trial`.

## On several

One `roost bucket` cannot carry hundreds of hosts, so these runs use a test build that shards keys over several:
`cargo build --release --features test-hooks`. The load comes from `cargo build --release -p roost-harness`.

Start the buckets and the hosts `host-0`, `host-1`, … as usual. Give every host the same
`--bucket-endpoint http://A:9000,http://B:9000,…`: the first server holds the leases, and the others share the rest. Then:

    scripts/scale watch RUN --addresses "$HOSTS" --buckets A:9000,B:9000,…            # on one computer
    roost-test bench --addresses "$HOSTS" --shard I/8 --name-prefix load --parents 2 --at-once 400 \
        --warm-up-s 0 --seconds 3000 --keep-machines --timeline RUN/load-I.jsonl      # on each of 8

`scripts/scale watch` also has `--moves` and `--idle-s`. Begin each phase by adding a line such as `{"at": UNIX_TIME, "event": "kill-one", "hosts": ["host-7"]}` to
`RUN/events.jsonl`. SIGUSR1 ends a generator's load. Gather the files, and run `scripts/scale report RUN`.
With `--traces PHASE` it tells each slow or unserved request: where each attempt entered, what it was told, and the id to look for in the hosts' logs.
