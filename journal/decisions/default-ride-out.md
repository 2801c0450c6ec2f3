# The default ride-out

## The problem

An outage of the bucket of over 5 s paused the whole fleet, and a fleet at its peak then stayed swamped long afterwards ([P1860](../bugs/P1860-busy-fleet-stays-swamped.md)).
The default was short because a lease whose holder dies with all its witnesses stands for its whole ride-out. With zones, witnesses are in other zones, so that needs several zones to fail at once.

No design has both. To a new host, a fleet that has died looks the same as one that is cut off from it and from the bucket, and is still answering.

## Options

This is the simulator's peak load: six hosts in three zones, with Linux guests. Each cell has seeds 1, 2 and 3, on the build before the CPU scheduler.

    cargo run -p roost-sim --example faults_at_peak -- --ride-out-s 33 --seed 1 busy-none busy-outage busy-zone busy-kill busy-wipe

| `--ride-out-s` | 6 | 33 | 55 |
| --- | --- | --- | --- |
| a running machine's memory is flushed every | 30 s | 24 s | 5 s |
| no fault: p99 of all requests | 122, 97, 154 ms | 123, 133, 116 ms | 112, 184, 170 ms |
| an outage of 30 s: never served | 448, 502, 457 | 0, 0, 0 | 0, 0, 0 |
| … p99 of all | never served | 249, 321, 140 ms | 898, 820, 721 ms |
| … as usual again after | over 40 s | 2, 2, 2 s | 3, 3, 2 s |
| a killed host: p99 of its machines | 9.2, 15.6, 9.0 s | 7.5, 9.0, 8.0 s | 10.7, 11.3, 16.5 s |
| a lost zone: never served | 14, 14, 10 | 5, 7, 2 | 26, 54, 64 |
| every host lost at once: never served | 151, 166, 157 | 2,372, 2,295, 2,290 | 3,990, no report, 3,991 |

The report of one run overflowed, because its usual p99 was itself "never".

## The choice

A version of a lease that names a witness in another zone records a ride-out for 35 s, unless `--ride-out-s` is given. That is the least which covers 30 s by the promise `ride-out`. Any other version records what it did.

- **We expected the longest to be best, and it is not.** `disk-minute` must hold through the outage, so at 55 s every running machine is flushed every 5 s. That takes the cores which a failover needs.
  At 35 s it is every 22 s. A host with `--zone` flushes so often even while it has no peer in another zone, since one may come at any time.
- **The lease is written as often as before,** about once a second. Renewals are how a host finds that its own way to the bucket is lost, narrow or slow.
- **The price is 30 s more for a host that dies with all four witnesses.** That is every host when the whole fleet is lost, and about 0.3% of the cases in which a random tenth of 400 hosts is. `--ride-out-s 6` gives the old behaviour.
- The protocol is as it was. Each version already recorded its own ride-out, and the holder goes by the shortest that may have landed (`ShortestRideOut` in the model). Hosts of `51536816` read the same field, and allow up to 58.5 s.
