# Why a busy fleet collapsed, and what each change gained

All guests were emulated. A fleet is six hosts of one core with 72 machines, at 52 calls a second:

    taskset -c 0-7 scripts/bench --parents 4 --heap-mb 16 --rate 52 --seconds 26 --faults kill

## Where the time went

`scripts/bench` now reads each thread's `schedstat`, and the hosts' waits for their schedulers. This is one run of `30c07aba` that collapsed, on 8 cores of a busy computer. A cell has milliseconds for each call that was answered.

| | No fault | The 30 s after `kill -9` |
| --- | --- | --- |
| The guests' processors ran; waited for a core | 60; 185 | 120; 1,180 |
| QEMU's first threads ran; waited for a core | 8; 70 | 17; 282 |
| The hosts' own threads, which do all the sending, ran; waited for a core | 16; 70 | 30; 360 |
| Any thread waited for a disk | 0 | 1 |
| The typical call, and the slowest 1% | 145 ms, and never | 3.9 s, and never |
| Unserved | 30 of 1,316 | 489 of 1,497 |

The fastest tenth of the calls took 21 to 32 ms for a request or an edit, and 69 to 79 ms for a command, waits included. So the limit for the mix is at most 32 ms, and a call cost 84.

**The last calls were last because their machines had been moved.** The third and fourth most popular answered in under a second on their first hosts, once a passing backlog had cleared. Their hosts then shed them for pressure, both to the host of the most popular.
Each needed a new emulator there, whose translation takes 1.5 to 3 s of CPU, and had to share the core for that while its requests kept coming. Neither recovered, and the third machine's wait rose to 9 s.

So the machines were busy, and did not wait for each other. In 32 further fleets a thaw never waited over 7 ms for each call in the scheduler. **We had expected those queues to matter, and they do not.**

## Each switch

Four fleets ran side by side on a quiet computer of 32 cores, four times for each row, changing cores. The first round was a fifth slower than the others for all rows alike. Four runs are few, so only large differences count.
Calls were counted for 24 s in each phase. The first four rows each add to the one above, and the last four each add to the fourth.

| | No fault: p99, s | Unserved | `kill -9`: unserved | Its machines' p90, s | CPU a call then, ms |
| --- | --- | --- | --- | --- | --- |
| As it was | 30, 30, 0.5, 0.6 | 72, 64, 0, 0 | 440, 135, 0, 0 | 30, 30, 23, 25 | 179, 132, 92, 98 |
| No shedding, and CPU without answers opens no limit | 4.3, 11.6, 0.7, 0.4 | none | 108, 106, 0, 2 | 30, 30, 10, 15 | 143, 140, 80, 88 |
| **A guest with requests keeps its share** | 2.3, 6.7, 0.9, 0.5 | none | 87, 7, 0, 0 | 30, 27, 13, 20 | 117, 114, 93, 106 |
| Two rescues at once | 30, 0.7, 0.6, 0.6 | 107, 0, 0, 0 | 638, 83, 25, 27 | 30, 30, 24, 21 | 261, 123, 105, 102 |
| · and no sleep is put off | 1.1, 1.2, 0.7, 0.4 | none | 10, 0, 13, 0 | 26, 18, 27, 16 | 108, 100, 106, 94 |
| · and no limit on thaws | 3.3, 0.9, 0.6, 0.4 | none | 21, 79, 11, 15 | 30, 30, 25, 27 | 103, 106, 84, 92 |
| · and slices of 0.3 ms for the hosts' and QEMU's own threads | 30, 1.7, 1.3, 0.7 | 31, 0, 0, 0 | 232, 108, 3, 46 | ?, 30, 22, 30 | 123, 131, 109, 122 |
| · those slices, and guests nicer by five | 4.9, 3.7, 1.8, 0.9 | none | 292, 120, 45, 124 | 30, 30, 30, 30 | 191, 144, 124, 126 |

- **Kept:** [no shedding](one-mover.md), [a new queue for guests](adaptive-concurrency.md), and the share.
- **Not putting sleeps off was taken out and put back.** It cost the host 1 or 2 ms a call and saved the guests as much, and only one of its four calm runs was clearly better than the row that ran beside it.
  An idle guest has since become half as dear, and without the delay the simulator's kill, silent zone and rolling restart all missed their limits.
- **Two rescues at once were worse** in every round, though their own wait fell by about half. We had expected a gain. On a full core the first ends later and the last no sooner, so one at a time stays.
- **Favouring the threads that move packets was much worse.** It cut their waits by two thirds, as we had hoped, but a call then cost a fifth more CPU. Each preemption costs an emulator its caches. That pointed the other way, to [longer turns for guests](cpu-in-the-guest.md).

## What a kill costs

The killed host has 17 machines. Their new emulators need 25 to 50 s of CPU, and five survivors at 70 ms a call have 1.4 cores to spare, unevenly. So no order of the work ends a failover in under 20 s at that cost, and only cheaper calls and restores can:
see [the guest](cpu-in-the-guest.md) and [the host](cpu-in-the-host.md).

## What holds a machine that has stopped recovering

With all of the changes (`3b5dbbb0`), on a computer that was also compiling, a rolling restart at 75% CPU still collapsed. A few popular Python guests answered no request for a minute after their moves.
They were alive: their edits took 5 to 20 s and their commands 10 to 25 s. The requests that they had been given stayed inside for over 30 s, and the rest were refused in the host, as intended.

Two more fleets were then traced through a kill, by each guest's `schedstat`. On the fullest survivor **a guest's processor ran for 7 to 10% of the time, and waited for the core for 90%.** None was seen waiting for a page or a disk.
So ten or more guests wanted that core at once, and the kernel gave each the same. A popular guest needs 15 to 30% of a core, and a new emulator 2 to 3 s besides.

- Nothing limits how many guests compute at once. A thaw's place is given back after 3 s, and a running guest needs none.
- A call cost 66 ms before the kill and 82 to 84 after it. We infer that a starved guest also pays for its timers by the clock, and so does less work with what it gets.
- Longer turns are not the cause. The second fleet had them taken off, and did about as well: none unserved in either, and its machines' p90 was 6 s against 11.

**This is what stands in the way of the targets for a surge and a restart.** Two remedies have not been tried. One is a bound on the guests that compute at once, so that each finishes and goes idle. The other is a share that grows with a guest's backlog, up to a bound that protects its neighbours.
