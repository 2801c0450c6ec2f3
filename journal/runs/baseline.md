# The baseline

The baseline is the commit `ea8e327`: the first version that ran the reference load, before any work on speed.

It was measured on a quiet virtual machine with 32 AMD EPYC cores, by the load generator of `0011290`:

    roost bench --binary BASELINE_BUILD --hosts 8 --load N --seconds 8 --warm-up-s 3 --scratch /dev/shm

All three runs of each, in ms. The waits are those of wakes. No answer was wrong, and no request was refused.

| load | floor | p50 | p99 | slowest | CPU per wake |
| --- | --- | --- | --- | --- | --- |
| 1× | 1.58 | 4.17 | 27.29 | 33.70 | 10.68 |
| 1× | 1.41 | 4.95 | 27.99 | 63.07 | 13.23 |
| 1× | 1.92 | 4.29 | 8.72 | 39.81 | 12.00 |
| 10× | 1.67 | 5.14 | 16.21 | 86.76 | 11.24 |
| 10× | 1.72 | 4.63 | 8.90 | 14.66 | 10.38 |
| 10× | 1.46 | 4.64 | 9.17 | 12.73 | 10.41 |

At 1× a run has only some 480 wakes, so five slow ones make its p99. Those near 28 ms look like the stall in
[warm-wakes.md](../decisions/warm-wakes.md#the-table-of-descriptors), though that was not proved for these runs. That page tells what was done next.
