# Breaking the recovery point, the lease clock and shortages

A separate test, by somebody who wrote none of them. Linux guests were emulated, and the computer was overloaded throughout, so no time here is a measurement of speed.

## What broke

| Bug | How it was shown |
| --- | --- |
| [L1890](../bugs/L1890-guest-crash-after-a-resume-loses-synced-writes.md): a guest's crash just after a failover lost a synced write | On real processes, where `51536816` kept the write, and in the simulator. |
| [L1891](../bugs/L1891-import-changes-the-fleets-processors.md): an import changed the fleet's processors | By reading, and by `roost fleet show` after an import of an export of `51536816`. |
| [L1892](../bugs/L1892-large-guest-is-copied-at-once-in-a-shortage.md): a large guest was copied at once in a shortage | In the simulator. |
| [L1893](../bugs/L1893-files-of-the-last-instant-before-a-sleep.md): files of the last instant before a sleep | On real processes. It is a limit. |

## What held

- `roost-sim --fresh`: 1,500 plain seeds, and 1,900 with `--large`, of which 400 had the `Stager` and these fixes. None failed.
- An outage was begun at nine phases of a flush, for six ride-outs from 8 to 55 s, with and without a volume, a failover before it, and writes: 648 runs of the simulator.
  Every guest whose memory could be flushed answered throughout. One whose memory cannot be flushed stops when its saved memory is 58 s old, which at 43 and 55 s can be 30 s into the outage.
- A fork with its volume, of a parent that was writing files and serving a request, kept all the 704 files that it had listed, through a write to the volume and a crash.
- Two hosts of `51536816` were restarted in place into this build. A running machine with a volume and a sleeping one kept their memory, and answered for 70 s more.
  By reading, no instant crosses that restart.

## Only read

Saved addresses allow nothing by themselves, and 4,096 of the longest names fit in a device state. Every wait for uploads in an exit has a deadline, but one stalled upload holds an exit or a restart for 45 s.
A build's guest that is halted in a shortage is not moved or put to sleep, so it waits until the shortage or its build's time is over.

## The tests and oracles that changed

| Change | Verdict |
| --- | --- |
| The oracle of files | It is new, and weaker than `disk-minute`. It judges answers and not packets, knows only files that requests write, does not follow a cache into a fork, and dates unheard files by the wake, which hides L1893. |
| `disk-flushed` excuses a guest that has not synced | That is weaker, and hid L1890. It still excuses a guest that has only just been resumed, so a scripted test covers that. |
| `flush-minute` excuses such a guest too | Only while a fault of a guest is declared, as the promise now says. |
| `oldest_unsaved_file` counts saved memory | It is right for machines with no volume, which are the only ones that it is used for. |
| The test of slow clocks | It is stricter about stored data, and excuses only what depends on a clock. |
| H1059's test waits 30 s after the process responds, and not 20 | Twelve runs took 16.5 s at most. |

The arguments for L853, L1063 and H1059 are sound: the first two lose nothing that a client was told is saved, and the third chooses waiting over a loss.
