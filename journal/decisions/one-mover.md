# One mover

Guests were emulated, and the computer was busy with other work: its load was 60 to 160, on 32 cores.

## The problem

Five loops and one API call started moves, each by its own rules, and about 54 of the journal's bugs came of that. The exit had a copy of the others' steps. Two loops could move one machine at once, and erase each other's heir.
Only one of the five asked whether the bucket answered ([P3290](../bugs/P3290-balancer-moves-machines-in-an-outage.md), [P3291](../bugs/P3291-drain-in-an-outage-stops-machines.md)).

## What was built

- **Shedding by pressure is deleted** ([P3298](../bugs/P3298-machines-move-to-and-fro.md)). Hosts still gossip their pressure, since the API shows it and placement uses it.
- **A machine has one move,** whose states are in `machine/move_state.rs`, with no I/O. An exit, a drain, a shortage and the balancer give it only their purpose, and the more urgent displaces the less.
- **One function chooses the taker,** for the operator's move too.
- **The balancer gives up on a taker that is not ready,** where it used to go ahead. A shortage waits 9 s for its taker, and not 30, since guests are halted meanwhile.

Three things stay outside it. The operator's call still goes to the taker, as hosts of format 7 expect, and the owner knows it as a release that it has not asked for. A host that resigns offers nothing to anybody.
And a wake's offer to a host that can resume its memory must not wait behind another move, since the machine would then boot.

## An outage

| How to tell that the bucket is away | Why not |
| --- | --- |
| The lease's renewals are late, as shedding asked | Renewals can be seconds apart, so the first seconds of an outage look well. And they are always late on a slow bucket, where an exit must still end. |
| Wait for the next renewal | It would add those seconds to every move. |
| **Read the lease, unless that was done or it was renewed in the last 200 ms** | This was chosen. It costs a moving host at most five reads a second, and each move one read's time, while its guest serves. |

A read does not show that writes work. So a guest that has been stopped is woken again where it is, if its upload stalls and the bucket then fails that check.

## The pace

The taker used to keep its place for 2 s at each step, so under load the next move began before the last had arrived. It now keeps it until the machine has come, has started and has no request left.
A leaving host is promised to wait 30 s at most, so its pace cannot be left to the taker alone. What is still in line after 10 s goes at even intervals, where it used to go at random between 20 and 30 s.

Each row is one rolling restart of `scripts/bench --parents 4 --heap-mb 16`, on six hosts of one core. The computer's speed varied by more than the rows differ, so **they rank nothing for certain.** No answer was wrong.

| Build | Calls a second; CPU before | Took | Unserved | p50; p90 | Moved twice |
| --- | --- | --- | --- | --- | --- |
| by completion, `--hurry` | 52; 76% | cut off after 330 s | over a third | | |
| the same | 36; 51% | 181 s | 139 of 7,500 | 0.25; 6 s | 20 |
| and what a taker cannot start in time goes to the shortest line (`16353665`) | 36; 57% | 203 s | 1,736 of 8,603 | 1.8 s | 59 |
| **by completion, with a rest after each move,** and the guests' new queue | 36; 63% | 170 s | 401 of 7,208 | 0.38; 16 s | 25 |
| the same, waiting for `settled` | 36; 68% | 165 s | none of 6,997 | 0.08; 0.9 s, and a p99 of 11 s | 30 |

- **I had guessed that a move costs its taker 1 s.** Its first request takes 0.5 to 1.2 s on a quiet core. But the guest's first command and first edit cost as much again or more, and come up to 15 s later.
  Takers that had accepted four machines in 7 s, each of which had caught up, were swamped 10 s later. So a taker now rests after each move, for longer the busier it is. That was not timed by itself.
- **Sending the overflow to other hosts failed.** They had yet to restart, grew to 19 machines, and one resigned as slow. To swamp the restarted host harms fewer machines.
- **What stands in the way is CPU.** Five hosts carry six hosts' load, so 63% becomes 76%. An exit then adds 14 new emulators in 30 s, at an inferred 2 to 3 s each, mostly on one core. That leaves no slack when the computer is slow.
  More would need a cheaper cold emulator, or an exit that may take longer than 30 s.
