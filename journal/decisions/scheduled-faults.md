# Faults by the clock, on one computer or fifty

## The problem

The [runs of 400 hosts](../runs/running-400-hosts.md) were driven by hand, and the repository had only
a watcher and a report. Nobody else could repeat them, and we spoiled several ourselves: a phase began
late, two faults fell before the load had begun, and one fault followed another with no calm between.
`scripts/scale box` was a second mechanism, which could kill hosts but not cut them off. Its default
size failed on 32 cores.

[The guide](../../docs/internals/running-at-scale.md) says how the scripts work now.

## Who gives the orders

| option | |
| --- | --- |
| One computer drives the others, by SSH or through a daemon | It needs access that not every cluster gives, and its orders would cross the network that is being cut and the cores that are being starved. Not built. |
| **Every computer has the whole schedule, and acts by its clock** | Kept. It needs clocks that agree, and it cannot wait for calm. So each phase has a fixed rest, and the report says whether that was enough. |

The programs outlive the command that started them, and are found again by a file of process ids. So
a second schedule, or a new binary, does not cost the two minutes in which 180,000 machines are made.

`box` runs that same command in network namespaces, so a rehearsal on one computer tests the very
script that the costly run depends on. The old `box`, its plots against the size of the fleet, and its
sum of the S3 bill are gone. They are in `18303d2`.

## How to cut

| option | |
| --- | --- |
| nftables, as the trials do | `nft` is often not installed. |
| A `blackhole` route | The sender gets an error at once, so a host would learn of the cut as it never could of a real one. |
| **A routing rule into a veth pair that nobody listens on** | Kept. It needs only `ip`, and a connection across it times out. Each computer tests that in each cut. |

A rule cannot tell which process sent a packet, but it can tell which user did. So hosts that are cut
off from neighbours on their own computer each run as a user of their own. The receiver has no such
mark, which leaves the way back along an open connection until its window fills. Whole computers are
therefore the default.

A lost host is stopped, and killed only when the fault ends. The earlier runs killed it at once, and its
kernel then closed its connections and refused new ones, which a dead computer does not do.

With a tenth of the hosts silent, a tenth of all requests would hang until their client gave up, and
no p99 would say anything about the fleet. So the generator leaves those hosts out from 2 s before, as a
load balancer would soon after. **The figures therefore do not show what a client pays for entering at a
host that has just died.**

## What is kept

Each second's histograms of one generator take tens of megabytes over a run. A generator's computer now
adds them up for six windows of each phase, and keeps counts for each second and a sample of traces. A
computer of hosts keeps the rises of their counters, and the first few of each kind of log line. A run
of 191 s with 20 hosts left 58 kB on a generator's computer and 23 kB on one of hosts.

"Their machines" were once all that had changed host. But a move is seen only at the machine's next
request, so after one fault the quick requests to long-moved machines would flatter the next. The
generator now names the host that a machine had.

A loss of state was once excused for ever after its host had first been killed. Now it is excused only
if the kill came within 30 s of that host's last answer for the machine.

## Runs

All were on a shared computer of 32 cores whose load average was mostly between 60 and 250, so their waits mean
little.

| build | run | result |
| --- | --- | --- |
| `18303d2` | the stage `overloaded`: 48 hosts on 2 cores, 16 cut off for 22 s, the bucket frozen for 10 s | **Failed,** as it should: 16 living hosts lost their leases, and 50 machines their memory. At rest the hosts' own processes took 0.9 of the 2 cores, without their guests. |
| `e7790e9` | the stage `fleet`, as the user nobody | **Failed.** When all 50 started at once they stalled, 2 living hosts had their leases ended, and 2 machines went back. That was the old failure detector. |
| `18303d2` | 60 hosts in 30 namespaces, with 18 servers of the bucket and 8 generators | The layout of the full run worked. |
| `092c10b` | the stage `overloaded`, with resigning but still the old failure detector | **Failed.** The 16 that were cut off resigned and lost nothing. But 11 s after the healing one stalled host had its lease ended, and 3 machines went back. |
| `4363c0f` | `box` at its default sizes, with debug builds | **Failed.** The limits held up to and including the cut. Then we started the next row's fleet beside it, and compilers ran too. With the cores full, 4,120 requests went unserved after a tenth was lost. In the wipe 18,373 did, 21 living hosts lost their leases and 65 machines went back. The generator's results took 203 kB. |
| `4363c0f` | 26 hosts with 450 machines each, a split of 15 s and a wipe | **Failed,** on the same full cores: 32,370 requests went unserved, 11 living hosts lost their leases and 44 machines went back. The scripts kept to their schedule. |

No answer was wrong in any of these. Starting two fleets at once was our mistake: it left the default
`box` without a run on a computer that had room for it.
