# Slow computers

## The problem

In a run of 600 hosts, a hypervisor withheld 41% of one computer's time. With no other fault, its six hosts collapsed for 35 s and lost their leases and 855 guests.
They resent up to 8,800 segments a second, and their kernel reported a flood of SYNs. Their logs were not kept. When a zone was lost in that run, 33 more hosts resigned as slow.
And in a small fleet, a host that ran for 40 ms in every 400 kept its machines throughout.

[Starved hosts](starved-hosts.md) had dealt with neighbours that take the cores. A hypervisor differs in two ways: the kernel stops too, and everything starts again at once.

    cargo run -p roost-sim --example faults_at_peak -- withheld-half withheld-most --hosts 200 --machines-per-host 60 --aftermath-s 20
    scripts/scale box --hosts 24 --computers 8 --machines-per-host 60 --phases steady:s=10,slow:s=30:rest=10:runs-ms=40:withheld-ms=360

## The causes

1. **Peers dialled a host whose kernel was late.** A ping that was unacknowledged after 100 ms was taken for a cut. A handshake was given up after 1 s, and the next begun at once.
   Both the simulator and real processes show the dials.
2. **The host did not notice.** It timed a task that its liveness thread had just started. That thread wakes when the computer does, so the task then runs at once.
3. **Clients went on entering by it,** even after it had resigned. That is what spoilt the p99 of other machines.
4. **Nothing limited resignations** but a prompt majority.

**The collapse itself was not reproduced.** No run lost a lease, on either build. So the dials are shown, and that they kept the computer down is still inferred.
A listener holds 4,096 connections, which 594 peers can fill only by each giving up seven dials. But the simulator charges nothing for a packet, where those computers
carried theirs through tunnels on their own cores, and it was run with 200 hosts at most.

## What changed

| | Instead of |
| --- | --- |
| A connection whose ping is unacknowledged is kept for 2 s, when TCP would give it up. Requests fail as soon as before. | Keeping it longer, which would delay the retries of all that was sent to a dead host. Not built. |
| A handshake that times out gives the next twice as long, with jitter. Requests do not wait for that. | A growing pause between dials. It would waste each handshake still, and slow the host's return. Not built. |
| The liveness thread counts how late its own timer is. After a late one it sets a timer every 25 ms, for 5 s. | Steal time from `/proc/stat`, which misses a stopped process and a throttled container. Not built. |
| The share of rounds with long waits counts as pressure on the CPU, so Linux machines are shed by the mechanism that there is. | |
| From 6 such rounds in 10, `/healthz` is 503 while most hosts are prompt. A host is no longer prompt from 3, so a fleet that is slow as a whole stays healthy. | |
| Slow hosts draw lots for the free turns to resign, which they work out from the roll call. | Turns given by the caller. That is exact, but needs a message that the last release cannot read. Not built. |
| A host that can still serve does not resign while a tenth of the fleet is missing. | |

Peers refuse on a host's behalf as they did: they hold its requests while it is silent or resigning. We added nothing to routing.

## What was measured

One seed each in the simulator, with 30 s of the fault, and 14 hosts on the slow computer. The changes were measured together, without the one to pressure and with handshakes of up to 8 s, but only the first two can affect dials.
The p99s are of wakes from 20 s on, and the calm one is 8 ms, or 23 ms on two cores.

| hosts; runs, withheld | build | dials | refusals | resignations | their machines' p99 throughout | theirs, late | others', late |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 200; 300, 300 ms | before | 616 | 0 | 0 | 417 ms | 416 ms | 241 ms |
| | after | 0 | 0 | 14 | 409 ms | 55 ms | 8 ms |
| 200; 40, 360 ms | before | 1,252 | 5,004 | 14 | 7.2 s | 239 ms | 308 ms |
| | after | 9 | 158 | 14 | 5.0 s | 53 ms | 8 ms |
| 80 on two cores; 300, 300 ms | before | 1,766 | 330 | 0 | 7.4 s | 2.4 s | 530 ms |
| | after | 34 | 91 | 14 | 1.7 s | 273 ms | 47 ms |
| 40; 300, 300 ms | before | 1,164 | 0 | 0 | 435 ms | 453 ms | 393 ms |
| | after | 1 | 9 | 14 | **1.5 s** | 76 ms | 8 ms |
| 40; 40, 360 ms | before | 1,854 | 4,799 | 10 | 6.2 s | 653 ms | 503 ms |
| | after | 10 | 12 | 14 | 5.2 s | **751 ms** | 8 ms |

Their machines are still slower than the rest after 20 s, which misses the target. We think that those are first wakes on a new host, which are cold, but did not check.

**Turns cost a starved computer something.** In `starved` with 100 hosts, its machines' p99 went from 7.8 to 8.6 s, and that of all requests from 2.7 to 3.9 s.
`two-cores` refused as many as before, and its p99 of all requests went from 9.7 to 12.1 s, on a run whose calm p99 was also higher.

`third-lost`, with 60 hosts on even computers, had no resignation on either build. So the 33 were not reproduced at the peak, and the rule rests on a scripted test.

With 24 real hosts, three on the slow computer, one run of each build. They were debug builds of different commits on a busy computer, and the steady p99 was 96 and 60 ms.

| runs, withheld | build | dials | refusals | resignations | p99 of machines that left | p99 of wakes from 20 s on |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 40, 360 ms | before | 123 | 17 | 0 | | 524 ms |
| | after | 10 | 2 | 3 | 3.9 s | 43 ms |
| 300, 1,500 ms | before | 280 | 2 | 0 | | 2.0 s |
| | after | 0 | 1 | 3 | 3.2 s | 53 ms |

## What remains

- Probes are not shed by degrees, since shedding goes by a guest's CPU time. A slow host of probes keeps all or resigns.
- A computer that stands still for over 2 s at a time still loses the connections that had something to send.
- Lots can give more turns than are free. Among 100 slow hosts of 600, a test allows 24 at once where 12 are meant.
