# What a lost zone costs, and what stands in the way

## The problem

A zone of 200 hosts was lost in a fleet of 600 with 2.4 million probes, on `51536816`. Its computers were uneven, and the fleet was not calm when the fault began.
The same weight for each host was then run on one busy computer with `a353ee4d`: six real hosts of 4,000 probes, of which two were lost. Each figure is from one run.

| | 600 hosts | 6 hosts | Target | Now |
| --- | --- | --- | --- | --- |
| the lost machines' p99 in the first 10 s | 9.96 s | 3.6 s | 5 s | Not reproduced. One cause of waiting is removed, below. |
| listings for each takeover | 3.1 | 3, by the code | | They stay. |
| healthy hosts that resigned as slow | 33 | 0 | 0 | [`a353ee4d` has a rule against it](slow-computers.md), which only a scripted test has met. |
| a host's peak memory, before and during | 363, 565 MB | 118, 154 MB | 400 MB | [P3501](../bugs/P3501-resigning-revives-every-dormant-machine.md), in part |
| a host that returns empty is ready after | 15 to 80 s | 2 s | | [P3500](../bugs/P3500-newcomer-copies-one-page-at-a-time.md) |

## Prefetching during the claim

A trace of [P1583](../bugs/P1583-large-failover-on-a-slow-bucket-is-late.md) showed that most takeovers of a large failover did not prefetch. They asked for headroom once, and all in the same instant.

| Option | |
| --- | --- |
| always queue the prefetch | Not built. A swamped bucket would read for claims that are then refused, ahead of wakes that own their machines. |
| a higher first limit on cold wakes | Not built. Every host of a fleet may send that much at once. |
| **wait for headroom while the claim is under way** | Kept. |

| In the simulator | Before | After |
| --- | --- | --- |
| the last of 400 machines, at 0.8 s a call | 10.16 s, in the first schedule | 8.50 to 8.75 s in 48; the takeovers alone take 8.5 |
| all of ten hosts wiped at 1.4 times the peak: p99, and refusals | 15.3 s, 5,366 | 12.6 s, 1,758 |
| 1,000 machines on a bucket of 250 calls a second: half, and all | 21.1, 37.9 s | 21.0, 37.8 s |
| other wakes' p99 beside 1,000 rescues, with enough cores and on two | 11.9, 750 ms | 11.2, 841 ms |

The last three rows are one schedule each. The later build also no longer moves machines for pressure, which never applied to probes.

## A newcomer's copy

| Option | |
| --- | --- |
| larger pages | Not built. Only a peer of the new build would send them, and each holds a thread for longer. |
| lanes from several peers | Not built. It would also avoid one slow peer. But a row that one peer has dropped may not have reached another, so no single pass would show the copy to be whole. |
| a quicker merge | Not built. Both sides of a copy take 3.6 µs a row together, and no function has over 14% of that. Only sending the table's own bytes would cut it much. |
| **eight lanes from one peer** | Kept. 1,152 round trips in a row became 174, in virtual time. |

A copy of 2.4 million rows should now take about the 7 s of its merge, while a round trip takes up to 40 ms. That is worked out, and has not been run.

## What stands in the way

- **A takeover is five calls in a row, of which three are listings:** one finds the log's end, and two confirm the claim. A claim can land where a collected entry was, and one listing can miss the evidence.
  To skip them for a claim that was quick would make stored data rest on a clock, which [the protocol](../../docs/internals/protocol.md) avoids. So it was not tried.
- **The rate of calls.** The backlog took about 500,000 calls in the first 8 s, and the fleet made at most 93,000 a second. To make them between the leases' end and the target's 5 s would take 200,000 a second.
  The run does not show whether the bucket's 42 servers or the hosts' pace of takeovers held it to that.
- **Memory.** A survivor took 36 MB more for 190 more running guests, which brings 363 MB to the target's 400 by itself. A host that resigned took 135 MB more, which would explain most of the rest.
  It now takes 80, since it captures all its running guests at once. To pace that would keep a slow host's machines waiting, and was not tried. `scripts/scale` reports what its largest host held.
