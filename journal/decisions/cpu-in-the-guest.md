# What a call costs inside QEMU

## The problem

At the peak, hosts are short of CPU, and three quarters of it or more goes to QEMU. The aim was that a call costs 1.3 times its
own work in QEMU alone. Nobody had measured that work.

All guests were emulated, by QEMU 10.0 on Linux 7.3, and the computer was busy: its load average was 20 to 120 on 32 cores. **The same
request took from 15 to 55 ms of CPU, as the computer's other work came and went.** So only figures from the same seconds are compared.

## The limit, before and after

Two fleets of one host and six forks ran beside two bare guests, all on one core and all at once. Each guest got a call a second, so a
figure includes the rest of that second, in which the guest is awake and idle. The bare guests had the same kernel, arguments and servers, no
init or agent, and QEMU's own network. A program of five lines started their commands. The figures are QEMU's CPU time for a call, in ms,
from `/proc/PID/task/*/schedstat`, in each of two runs.

| | QEMU alone | Before | With the first three changes | Over QEMU alone |
| --- | --- | --- | --- | --- |
| A request to Python | 38, 52 | 44, 56 | 37, 50 | 1.0, 1.0 |
| A request to Node | 75, 70 | 69, 105 | 73, 87 | 1.0, 1.3 |
| A command | 73, 90 | 109, 145 | 126, 180 | 1.7, 2.0 |
| An edit | not measured | 34, 41 | 24, 32 | |
| A second of being awake and idle | 10.9, 7.8 | 10.3, 6.2 | 3.0, 3.4 | 0.3, 0.4 |
| A thaw, a request to Python and a sleep | | 48, 65 | 43, 53 | |

Node's figures depend on whether a collection of its heap fell in the run. **Commands came out worse in both runs.** We could not find why,
or repeat it: four more comparisons, of commands alone, gave 172, 163, 154 and 121 before, and 171, 147, 148 and 115 after.

In a quiet minute before the changes, a request took 15 to 18 ms, a sleep 11, and a thaw added 4 to 6 to its request.
A periodic flush is the same sync and the same capture, and was not measured apart.

A restore was measured only before, on four machines, since no change here touches translation:

| On a new emulator | ms | Translated code, MiB |
| --- | --- | --- |
| Starting QEMU, which is done ahead | 36 to 57 | |
| The first request, to Python; to Node | 255, 299; 432, 468 | 15; 17 |
| The first command | 322 to 549 | 14 to 16 |
| The first edit | 104 to 201 | 4 to 6 |
| The first sleep, after that edit | 30 to 70 | 1 |

## Where it goes

`perf` sampled the six cores of `scripts/bench --rate 52` for 15 s, with no fault, before the changes. A call took 67 ms in QEMU and 13 in its host.
QEMU's own functions have few names, so these shares are to a few points.

| Of QEMU's time | % |
| --- | --- |
| Running translated code | 37 |
| Finding the next block, at each return and each jump to another page | 29 |
| Filling the emulated TLB | 11 |
| The main loop's thread | 11 |
| Translating | 5, and 15 after a `kill -9` |
| The spin of a parked guest | under 1 |

A profile of the guest itself, made by reading its instruction pointer from outside, was flat. Half of a Python request is the guest's kernel,
and no function of that had over 1%, but for the two that write to devices.

## What was kept

1. **Init stops the interval timer.** `strace` showed an idle QEMU waking two threads every 27.5 ms. That is the PIT, which QEMU starts at power-on
   and Debian's kernel never touches on a `microvm`. An idle second fell from 10.3 and 6.2 ms to 4.8 and 4.2, and the main loop's sleeps from about 105 to 26.
   `pit=off` would do the same, but no memory that was saved with the device could be resumed without it. A guest gains this at its next boot.
2. **The guest does not flush its root disk.** The host answered each flush at once, and did nothing. An edit sent four, among its nine requests to the disk.
   With the next change, an edit fell from 31 and 36 ms to 24 and 32. KVM gains this too. A volume is flushed as before.
3. **An emulated processor starts a device's work itself** (`ioeventfd=off`). The main loop then polls fewer descriptors. Its time for a request to Python
   fell from 3.6 and 5.1 ms to 3.0 and 4.0, and for a cycle, with the second change, from 7.3 and 7.9 to 5.1 and 6.4. The guest cannot tell, and it is in no saved state.
   Twelve machines, of which six wrote and checked a file without rest, passed three times between the builds before and after, with all their memory.
4. **An emulator's threads are `SCHED_BATCH`, and its processor has a slice of 20 ms.** This is for guests with one processor, under emulation.

For the last, six guests on one core got requests at once, each under another setting, and the settings were dealt again for each of 96 to 191 rounds.

| CPU for a request, over the usual | First run | Second, at a busier time | The processor's turns for a request |
| --- | --- | --- | --- |
| As it was | 1 | 1 | 50; 115 |
| The main loop is batch work | 0.98 | | 29 |
| Both threads are | 0.97 | | 29 |
| Neither is, and both have 12 ms | 0.97 | | 48 |
| Both are, and the processor has 10 ms | | 0.88 | 37 |
| **The same with 20 ms** | 0.91 | | 22 |
| The same with 30 ms | | 0.83 | 34 |

With the peak's mix of calls at two thirds of a core, 20 ms saved 6% of QEMU's time, and the wait at p50 and p90
went from 49 and 259 ms to 45 and 173. The host's own answers took 4.8 ms at p95 before, and 5.8 after. Beside a spinning guest a request took 12 ms either way.
This computer's kernel is not a stock one, and another may make a woken batch thread wait for longer. That is one reason why KVM, which could not be measured, is left as it was.

## All four together

Two fleets of six forks shared a core, and got the same calls at the same moments, in the peak's mix. **QEMU's time for a call fell by 10 to 12%:** from 56, 75 and 64 ms
to 50, 68 and 57. The wait at p90 fell from 605, 7,972 and 1,464 ms to 459, 4,527 and 1,136.

**But the host's own time rose,** from 11 to 13 ms to 17. Its build was less optimized, and its machines slept more often: 94 calls were wakes, against 72. We take it that it put off fewer sleeps.
With one build on both sides, and only the fourth change switched, QEMU took 80, 80, 80 and 66 ms against 83, 95, 93 and 84. With the host, that was 105, 101, 101 and 94 against 108, 107, 109 and 103.

One run of the whole peak before, and one 45 minutes later, cannot show so small a gain. The later build also moved no machine for pressure. QEMU took 67 and then 60 ms for a call, and its main loop's
share fell from 11% to 6. The host took 13 and then 19, the cores were 70% busy in both, and p99 was 3.7 and 3.5 s. No answer was wrong.

## What failed

A boot's luck with addresses makes two like guests differ by up to 7%, so the first four rows cannot show less than that.

| Tried | Outcome |
| --- | --- |
| Huge pages for translated code, for QEMU's heap and for the guest's memory | No gain. We guess that this computer's own hypervisor maps small pages beneath them |
| `init_on_alloc=0`, `randomize_kstack_offset=off`, `hardened_usercopy=off` and `preempt=none`; `nokaslr` | No gain, and most would weaken the guest |
| Fewer and lazier RCU grace periods | Requests were 10% dearer, if anything |
| A tick four times as slow, by lying about the clock, to find what ticks cost | 7% at most |
| Keeping QEMU from shrinking its TLB, which is down to 256 entries after a wake | 5 to 10% in bare guests, but 1% in Roost's. It would have taken a false clock inside QEMU |
| A server outside the guest's three levels of cgroups; no CPU controller at all | 0.996 and 1.006 of the usual |

We had suspected that a capture throws translated code away, and that the spin of a parked guest is dear on a full core. Neither is so.

## What stands in the way of 1.3 times

- **Requests are at the limit.** To make them cheaper takes another emulator: QEMU remembers 4,096 jump targets, and looks the rest up in a table that is seldom in the cache.
- **A command costs 1.6 to 2 times its limit.** A trace shows the agent's `fork`, a cgroup that is made and another that is removed, and a locale that each of two programs loads.
  By the trace's times, each is 5 to 10% of it. A cgroup that was used again would pass on what root had set in it, and Rust's `Command` cannot enter one without a `fork`. Commands are a tenth of the calls.
- **A sleep and its thaw cost about one request,** and a quarter of the calls have one.
- **The host's own process** adds a fifth to a third.
- **A restore costs about a second,** nearly all translation. QEMU drops its code when it loads a guest, so a spare cannot translate ahead.

By the quiet minute's figures and the peak's mix, QEMU alone needs about 17 ms for a call. Inside Roost's QEMU it takes about 1.4 times that, and with the host 1.7 to 1.9 times.
That is an estimate, since the parts were not measured at one time.
