# What containing tenants and private connections cost

A request to an awake Linux server takes about a quarter longer at p50, and its emulated guest uses about a quarter more CPU.
No slowing of hot wakes, of probes' warm wakes or of a failover can be told from noise. No answer was wrong.

## Method

`4f9b157d` and `7e4398a8` ran in turn, three times each and the old one first. Both are release builds, each with its own scripts and `roost-test`.
The computer was an otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB, ext4 and Linux 6.18.44, whose host has other tenants.
QEMU 10.0.2 emulated the guests. `scripts/touch-memory 56` ran once beforehand. As root, in each checkout:

```sh
bash -c 'source scripts/lib.sh; need_qemu; need ip:iproute2 nft:nftables; build --release'
export ROOST_ACCEL=auto ROOST_MINIMAL=true ROOST_DOWNLOADS=/tmp/cost/dl
# One run:
taskset -c 28-31 scripts/bench-wakes --machines 1 --bare 0 --seconds 15 --phases backlog &
taskset -c 0-27 scripts/bench-wakes --machines 24 --seconds 20 --phases hot
for row in 64-mib crash; do
    # `roost-test bench` takes only kvm or tcg.
    ROOST_ACCEL=tcg ROOST_SCRATCH=/dev/shm ROOST_SECONDS=8 ROOST_WARM_UP_S=2 taskset -c 0-27 scripts/wakes $row
done
wait
```

To save time, the backlog ran beside the rest, and the phase `hot` had 24 machines and not the usual 48.

## Every run

A cell has the three runs in order. Times are in ms unless the row names a unit. Below 100 samples, p99 is the slowest one.

| What | `4f9b157d` | `7e4398a8` |
| --- | --- | --- |
| **Linux: hot wake,** p50, of 72 to 77 | 29.6, 27.2, 30.3 | 37.9, 23.6, 28.0 |
| p99 | 65.0, 54.3, 59.5 | 70.8, 42.3, 51.2 |
| QEMU alone, thawed, p50 | 26.2, 25.4, 24.2 | 24.0, 18.1, 22.6 |
| The wake over that | 1.13, 1.07, 1.25 | 1.57, 1.30, 1.24 |
| **Awake request,** p50, of 648 to 693 | 17.9, 16.8, 18.0 | 28.6, 19.8, 22.1 |
| p99 | 41.3, 37.9, 35.4 | 56.8, 47.5, 47.4 |
| QEMU alone, awake, p50 | 17.5, 15.8, 18.9 | 23.1, 15.6, 16.6 |
| The request over that | 1.02, 1.06, 0.95 | 1.24, 1.27, 1.33 |
| A cycle of ten requests: QEMU's CPU | 227, 208, 222 | 369, 263, 280 |
| The host's CPU | 74.9, 70.3, 74.9 | 88.2, 68.2, 71.9 |
| KiB uploaded | 373, 340, 348 | 286, 332, 358 |
| **Backlog:** capacity, in answers a second to one request at a time | 112, 122, 77 | 45, 84, 50 |
| At 40% of that, p50 | 383, 1,044, 18 | 1,735, 17, 20 |
| p99 | 4,280, 5,870, 5,901 | 4,835, 3,777, 3,820 |
| At 70%, p50 | 3,565, 2,798, 1,779 | 3,999, 1,177, 1,194 |
| p99 | 4,935, 6,170, 5,763 | 4,534, 4,722, 4,019 |
| At 200%, p50 | 15,023, 16,539, 10,592 | 8,177, 11,638, 6,302 |
| p99 | 35,063, 36,512, 30,778 | 24,077, 32,926, 7,957 |
| Answers a second at 200% | 107, 99, 79 | 52, 80, 78 |
| Refusals then | 20,046, 25,912, 7,816 | 2,406, 11,537, 12 |
| Requests unserved then | 39, 121, 0 | 0, 14, 0 |
| **Probes, `64-mib`: warm wake,** p50, of 1,161 to 1,224 | 2.23, 2.36, 2.52 | 2.60, 2.23, 2.36 |
| p99 | 4.52, 4.61, 4.96 | 5.36, 4.56, 4.79 |
| The floor | 1.58, 1.83, 1.74 | 2.00, 1.64, 1.65 |
| CPU for a wake | 10.6, 11.6, 12.4 | 13.1, 11.0, 11.9 |
| **Probes, `crash`: the dead host's machines,** p50, of 329 to 495 | 208, 193, 206 | 202, 191, 180 |
| p99 | 616, 622, 675 | 548, 516, 514 |
| The slowest | 751, 700, 718 | 595, 629, 713 |
| Refusals | 60, 36, 41 | 47, 43, 36 |
| Other wakes' p99 afterwards | 4.96, 4.68, 5.05 | 4.83, 4.75, 4.72 |
| CPU-seconds that the hypervisor withheld | 4, 2, 17 | 12, 17, 7 |

Only the backlog at 200% left requests unserved, and no backlog got a 502. Before these runs, `7e4398a8` ran `hot` once with 48 machines for 8 s.
Its 61 hot wakes had a p50 of 31.3 and a p99 of 248, much like [the tail that `4f9b157d` had with 48](format-6-in-turn.md). Runs with 24 do not show that tail.

## What can be told from noise

- **Awake requests are slower.** The median p50 rose from 17.9 to 22.1 ms, and p99 from 37.9 to 47.4. The ranges do not overlap, even over QEMU alone.
  Every new run **misses [the target](linux-wakes.md) of 1.2 times QEMU's wait,** and every old one met it.
- **Guests use more CPU:** 280 ms for a cycle against 222, again with no overlap.

[Private connections](../decisions/private-connections.md) are the likely cause. Every request here is a POST on a new connection, which is their worst case.
But the builds differ by many other fixes, including [containment](../decisions/containment.md), and none was timed alone.

## What cannot

- **A busy server probably answers fewer requests, but how many fewer is unknown.** Its median capacity fell from 112 a second to 50, and its answers under overload from 99 to 78.
  Both were lower in every pair of runs, but the ranges are wide and overlap.
- **The backlog's waits cannot be compared.** Its load is a share of each run's own capacity, so the new build was offered less. Its shorter waits are no gain.
  They show only that it does not collapse: at 200% it answered at 95% of its measured capacity or more.
- Hot wakes, the host's CPU and probes' warm wakes have overlapping ranges. The new build's hot wakes vary enough to hide a cost like that of an awake request.
- A failover was no slower. Its p99 was lower in every new run, but three crashes are few, and the old build [has given 549 to 800](format-6-in-turn.md).

KVM, clients that keep their connections, cold wakes and silent hosts were not timed.
