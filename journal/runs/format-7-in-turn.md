# The version with format 7, in turn with `51536816`

`51536816` and `93ab7d70` ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores and Linux 6.18. All guests were
emulated. Every call was judged, and **no answer was wrong.** The new build is neither clearly faster nor clearly slower.

Each run had four fleets side by side, on 8 cores each with `taskset`, and the last fleet ran two loads. All used the scripts of `93ab7d70`:

```sh
bench="scripts/bench --binary $ROOST --parents 6 --heap-mb 16"
$bench --faults roll --rate 36 --seconds 10 --after-s 15 --longest-s 15
$bench --faults zone --rate 36 --seconds 31
$bench --faults outage --rate 36 --seconds 31
$bench wakes --machines 12 --seconds 30    # interrupted after 105 s, so it has no cold wakes
$bench tools --machines 6 --seconds 15
```

The rate was fixed, to save time and to give both builds the same load. It kept the hosts 37 to 53% busy, **which is below the peak's 60%.**
A cell has the three runs in order. Waits are in milliseconds, and an unserved call counts as 30,000. Samples are the fewest that a run had.

| What | `51536816` | `93ab7d70` | Samples |
| --- | --- | --- | --- |
| `cargo build --release --locked` from nothing, both at once on 16 cores each, s | 339 | 324 | 1 |
| The binary, bytes | 85,518,192 | 59,953,688 | 1 |
| **No fault,** in the zone's fleet: CPU, % | 53, 45.4, 42.7 | 50.1, 39.6, 45.4 | 1,030 |
| … p50 | 67, 45.6, 43.3 | 59.9, 42.1, 46.8 | 1,030 |
| … p99 | 610, 363, 329 | 1,054, 265, 394 | 1,030 |
| … p99 in the outage's fleet | 603, 368, 434 | 444, 389, 523 | 1,080 |
| **Rolling restart:** lasted, s | 127, 93.6, 64.7 | 106, 101, 109 | 1 |
| … unserved | 348, 193, 28 | 124, 158, 54 | 2,754 |
| … p50 | 581, 330, 190 | 472, 396, 174 | 2,754 |
| … p90 (p99 was always 30,000) | 19,620, 17,973, 5,910 | 9,655, 11,484, 5,129 | 2,754 |
| … machines that moved twice or more | 60, 60, 51 | 60, 57, 59 | 72 |
| … usual again, s | over 15, over 15, 9 | over 15, over 15, 4 | |
| **Silent zone:** unserved | 106, 42, 0 | 40, 41, 0 | 1,021 |
| … p50 | 2,813, 406, 214 | 662, 771, 472 | 1,021 |
| … p99 | 30,000, 30,000, 23,657 | 30,000, 30,000, 22,278 | 1,021 |
| … its own machines, p90 | 27,826, 30,000, 18,389 | 30,000, 19,413, 6,259 | 1,031 |
| … the other machines, p90 | 12,178, 3,375, 1,578 | 5,016, 4,356, 4,220 | 665 |
| … usual again, s, if within the 90 s or so that were watched | 71, no, no | no, no, 70 | |
| **Outage of 30 s:** unserved, all of them due during it | 87, 53, 41 | 99, 84, 53 | 2,122 |
| … p50 | 4,135, 2,197, 1,889 | 3,843, 3,112, 2,197 | 2,122 |
| … p90 (p99 was always 30,000) | 25,851, 23,858, 23,184 | 25,508, 25,586, 25,044 | 2,122 |
| … machines that moved | 0, 0, 0 | 0, 0, 0 | 72 |
| … usual again, s | 38, 12, 13 | 19, 25, 13 | |
| **`wakes`:** awake, p50 | 22.4, 21.5, 19.4 | 19.3, 17.4, 21 | 1,107 |
| … over QEMU alone | 1.25, 1.27, 1.22 | 1.25, 1.34, 1.29 | 198 |
| … p99 | 42.4, 41.6, 42.6 | 41.3, 39.1, 42.9 | 1,107 |
| Hot, p50 | 28.3, 27.1, 25.5 | 25.9, 24, 27.6 | 123 |
| … over QEMU alone | 1.5, 1.65, 1.61 | 1.57, 2.09, 1.47 | 22 |
| Warm, p50 | not reached, not reached, 408 | 446, 385, 412 | 24 |
| A command through E2B's SDK, hot, p50 | 115, 112, 98.6 | 117, 81.9, 82.6 | 36 |
| A cycle: uploaded, KiB | 248, 255, 266 | 266, 280, 279 | 123 |
| … the host's CPU, ms | 57.9, 55, 53.2 | 52, 50.9, 53.1 | 123 |
| **`tools`:** a read, hot, p50 | 12, 11.4, 8.64 | 10.4, 11.8, 10.5 | 67 |
| … awake | 4.64, 4.68, 3.89 | 4.07, 5.16, 5.28 | 1,594 |
| An edit, hot, p50 | 27, 28.6, 23.5 | 29.7, 29.7, 25.8 | 66 |
| … awake | 19.5, 18, 16.2 | 19.9, 20.3, 19.3 | 404 |
| A command, hot, p50 | 81.3, 58.6, 54.6 | 76.1, 72.2, 78.8 | 57 |
| … awake | 59.8, 49.5, 43.8 | 74.2, 67.2, 47.9 | 174 |
| … writes of a wake and its sleep | 0.998, 1.03, 0.974 | 1.02, 1.04, 0.952 | 57 |
| … uploaded, KiB | 166, 141, 126 | 143, 201, 140 | 57 |
| A tool call, hot, p50 | 6,143, 4,516, 4,871 | 5,517, 4,929, 4,614 | 12 |
| … awake | 4,831, 4,222, 4,284 | 4,708, 4,173, 4,179 | 6 |
| … writes of a wake and its sleep | 2.85, 3.72, 3.6 | 3.75, 3.42, 2.77 | 12 |
| … uploaded, KiB | 5,193, 5,916, 5,570 | 5,527, 5,472, 5,490 | 12 |

- Both builds leave calls unserved in every rolling restart, and in two of three runs with a silent zone, although the load is below the peak.
- Some figures lean against the new build, and their causes were not traced. In each pair of runs, a cycle uploaded 5 to 10% more, an awake
  command in `tools` took 9 to 36% longer, an edit took 2 to 19% longer, and the outage left 12 to 31 more calls unserved. The ranges
  overlap or touch, and commands through the SDK show no such cost.
- The first run of `51536816` was disturbed: its virtual processors waited 12 s for real ones, against under 2 s in the other runs.
