# Breaking the hand-over of superseded guests

A separate test of [superseded guests](../decisions/superseded-guests.md), on `7bcaa2f5` and the builds just before it. Real hosts ran as processes on three busy cores, in debug builds.
Linux guests were emulated.

## What broke

| Bug | On real processes |
| --- | --- |
| [L1910](../bugs/L1910-imported-checkpoint-is-restored-unasked.md) | An imported machine went back, unasked, to a checkpoint of its old fleet, and lost a flushed write. |
| [L1911](../bugs/L1911-queued-guest-is-no-longer-awaited.md) | A host returned within seconds, and the owners' uploads were refused for 730 s. 9 of 108 guests were lost, and with the fix none of 110. |
| [W1912](../bugs/W1912-console-that-was-read-is-undone.md) | A line that `roost logs` had shown was undone. |
| [L1913](../bugs/L1913-exit-cuts-a-hand-over-short.md) | A host got SIGTERM as it returned, and the owners' uploads were refused for 50 s. It exited after 31 s, and 8 of 72 guests were lost. |

The first guess at L1910 was wrong. An import gives every checkpoint the machine's first epoch, so an imported one seemed able to pass for an offered guest. But the first claim begins another epoch. The ids did collide.

## What held

| Trial | Outcome |
| --- | --- |
| 500 probes on five hosts, a third of them under load. Two hosts were stopped for 35 s. | All 216 guests were kept within 2 s of the return. The 149 that nobody had called were taken back, and none of the other 67 was. Each checkpoint had every page that was checked, and the last count. No host's resident memory grew by over 21 MiB. `roost fsck` found nothing. |
| The same with 24 probes, and a stop of 575 s | All 9 were kept, and 7 were taken back. |
| Four Linux guests with files that were not synced, one with 400 MiB of changed memory | The hand-overs took 5 s. The three with no volume carried on with their processes, their memory and their files. |
| A host that was cut off from the bucket and its peers, and one that got SIGTERM while it was stopped | Every guest carried on. |
| Two hosts of `51536816` beside two of this build, with both kinds stopped | Nothing was set aside or refused as unreadable. After the upgrade, all 14 guests of two stopped hosts were kept. |
| 1,500 fresh seeds before the fixes, and after them 150 with `--large` and 200 with `--projects` | None failed. |
| `hosts_stop_and_return_at_random_among_machines_that_are_seldom_called`, in 264 schedules | None failed, and 1,640 guests were taken back. The 1,500 seeds had taken back only 4, which is why this scenario was added. |

## What is weak

A Linux machine with a volume all but never gets its memory back. Its guest writes to the volume as soon as it runs again, and ends. Its checkpoint then has the root disk as a power cut would leave it:
a small file that had not been synced held zeros. The reference now says so.

## The tests that the change replaced

The model gained a promise and two worlds, and lost nothing. The oracle excuses a restore with no call only if it is to a superseded guest with its volume, and no later epoch was seen. It fails the run if one is seen afterwards.
The tests of L22, L24 and L1060 used to expect a failure, and now demand the checkpoint. `a_leaving_host_whose_last_sleep_is_fenced…` keeps its old demand at format 6. No promise got weaker.
The oracle counts neither a reading of the console nor a packet as seeing a machine, and the simulator has no import.

Not tried: a shortage of memory on the returning host, packets from the taker's guest on real processes, and a Linux guest with gibibytes of changed memory.
