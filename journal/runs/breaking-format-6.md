# Breaking format 6

The work since `90e4309c` was checked separately, on real processes, by a tester who had written none of it. The builds were debug
builds of `99ae79e2` and `97923dc1`, and of `e7f33df3` for relays and `went_back`, on four shared cores. "Old" is the release build of
`90e4309c`. The scripts were written on `testing/blackbox/rig.py` and are not kept. Each was run once unless it says otherwise.

## What broke

| Run | Result |
| --- | --- |
| A host's link turned to 1.5 MiB/s in a large suspend, as in [H1](../bugs/H01-narrow-bucket-never-saves.md), in a fleet of both builds. | **An idle neighbour lost its memory** after 8 or 9 s: in 3 runs of 3 with a new holder and old peers, and in 3 of 3 the other way round. Old hosts alone kept it in 3 of 3, and new ones in their one run. The wait for a held-up holder is gone, and old hosts do not relay. A steady 4 MiB/s held both ways, and so did a SIGTERM of an old host in place of the suspend. |
| The old build was stopped with SIGTERM and no taker, and exited with 0. The new one was started. | **Machines were said to have gone back,** 12 probes of 12, and E2B's `pause` got 502 though nothing was lost. The old build does not mark its lease as handed over when it exits. A machine that was claimed before the format rose was not affected, nor was one that the new build had left. |
| A restore, at `99ae79e2`. | Its answer had no `memory_kept`. That came with `6e60333f`, and then agreed with what was resumed. |

At `4b989263` the second was mended, and the pause got 204. The first was still there, in a fourth run with a new holder.
At `2374dea2` that was mended too: it held in 3 runs of 3 each way, and once with new hosts alone. A random run with relays and crashes then held, and so did an upgrade
with a roll-back, but for the last complaint below.

## What held

The random runs had three to five probes, which wrote pages that name their own write to memory, root disks and volumes, among them
zeros and earlier contents. Flushes, suspends, checkpoints, forks, restores and reboots ran beside the writes. Every state that came back
had to be one lawful moment of a model. Each run ended with a power cut of all hosts, `roost fsck` and an import of an export that
was made under load. A checkpoint or a fork that was repeated across a crash, and fell outside its window, was not judged.

| Run | Result |
| --- | --- |
| Five random runs with power cuts, kills, SIGTERMs, drains and outages, on a wide link and on 2 or 3 MiB/s. One was held at format 5. | Held. |
| One in which 6% of uploads had a bit flipped, lost their answer, failed or landed late. | Nothing was lost to 71 flipped bits. See below for its one complaint. |
| One through an upgrade from the old build, a roll-back and the rise. | Held. |
| Three with a host cut from the bucket, also while it or its relay left, lost its power or met an outage. One was held at format 5. | Held, but see below. |
| A host with no bucket and no taker wrote 120 MiB to a volume, saved 200 MiB, woke a machine cold and left. | Held. |
| Three saves of 128 MiB on 2 MiB/s, beside heavy writers and 10, 40 or 100 small ones, and then a power cut. | The oldest lost write was 20 s old at format 5, and 25 s and 26 s at format 6. With the old build and 10 small writers it was 112 s. Writes waited for up to 52 s, and many to volumes got 502. |
| A Linux guest checked its own disk through a fork that took 71 s, and a power cut. | Held, in the parent and in the fork. |
| Ten families of forks with caches of 8 MiB lost 142 members, and were read 130 s later and after a wipe. | Held. |
| Tokens, tokens for free names, idempotency keys, `force`, snapshots, exports and a sandbox of an old image, at six stages of an upgrade and a roll-back, twice. | Held. No call ran or changed a snapshot. |
| Ten ways of leaving, under load: together, signalled twice, in outages and with too few slots. | Held. Every host exited with 0, and no machine went back. |
| Unsynced files through refused, plain and forced reboots, restores and deletes, a move and a crash, on an old image and a new one. | No file was lost without `force`. On the new image the guest ran on after refusals, which was not shown for the old one. A forced reboot got 502 while the bucket held its volume's writes. |
| Saves 150 s after a crash, with idle sleeps, a timeout and a move in between. | Each was told. At format 6 a clean stop, an outage, a partition and a relay set no `went_back`. |
| Three readers and three writers of one command through moves, 500 uploads at once, and kept output on a full disk. | Held. Gaps were told, and a program of 90 MiB lived. |
| 56 uploads that outlasted their answers, through pauses, a suspend, moves and a checkpoint. | Each arrived whole, or the guest got a reset and the client no success. |

## Runs that failed by their own fault

- The first mixed run cut the power of its last old host, so the format rose and the roll-back was rightly refused.
- The run with flipped bits called a fork wrong that had been made just after a restore, and had the restored state.
- One run with relays did not excuse a host that was cut from both the bucket and its peer.
- A run with one host had no address to call while that was down, so its load ended early. It is not counted above.
- Two runs of `force` looked for a program that a reboot of their own had ended. A third, and one of the agent's, stopped at a status that named no host during a move.
- The first run of the agent gave input to a detached command, which has none.
- In the first run of uploads one request never reached the guest, whose server had just closed a connection without notice. With a second's pause before it, all held.
- The last upgrade called a machine older than its flush, because it resumed the memory of the suspend before that. The same seed showed the same again, with its writes listed:
  the one write to the disk in between had the contents that were there, so the disk was the flushed one. The model now compares the disks. In two runs that aimed at this, 128 flushes after an outage were all kept.

## Not tried

KVM, E2B's SDKs themselves, HTTP/2, formats 2 to 4, memory that no host can resume, a kill's minute, and fleets of more than three hosts.
