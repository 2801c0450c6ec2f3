# The second claim

## The problem

A host that found its lease ended killed every guest. So each wrong verdict cost all of that host's
running machines their memory, whether or not anyone had wanted them meanwhile. On 400 hosts, a bucket
that froze for 10 s cost 244 machines their memory in that way.

The lease only says that others *may* take a machine. The machine's log says whether anyone *did*.
[The protocol](../../docs/internals/protocol.md#the-second-claim) describes what a host does now.

## How the claim is written

| option | outcome |
| --- | --- |
| read the log, and carry on if nobody has written | The model finds two hosts answering after 13 steps. A taker that has read the end of the old lease may still be about to write. |
| take the machine over as any host would, after whatever is the tail | The same, after 12 steps. |
| a fence entry after the host's own last entry, as [first designed](witnesses.md) | Not built. It needs a listing to confirm it, and it stays in the bucket for ever. |
| **an ordinary commit that names the new incarnation and the next epoch** | One write, and no new code in `fence`. |

We had assumed that a change of owner needs a fence entry. But a fence entry exists to stop the *old
writer*, and here the old writer is the same task. As an ordinary commit, the claim also queues behind
the host's commits in doubt, so settling those needs no code of its own.

The table of machines now outlives the incarnations, and each actor remembers the lease under which it
claimed. We did not try handing guests from one table to the next, because queued commits, open disks
and slots would all have had to move too.

A request that was inside the guest when the lease ended gets 502. It could have been answered in the
new epoch, but the host where it entered has usually given it up by then. A guest's outbound connections
name no epoch, and so they are held and then carry on.

## The background rescue

With the second claim alone, 1,000 seeds of the simulator kept 29 guests, and other hosts took 328 from
living hosts. The rescue began within a second of a lease's end, whether or not anyone wanted the machines.

| option | outcome |
| --- | --- |
| delay only the machines that gossip last showed awake | Not built. That report is seconds old, so it would miss a machine that had just woken. |
| delay every orphan for 30 s | 60 guests kept, and 319 taken. A machine that its dead owner had deleted stayed listed for those 30 s, and one that no replica knew was owned too late. |
| delay for 20 s, and check each row against the bucket meanwhile | A wiped fleet converged too late. It learns of its dead owners one at a time, and each began a delay of its own. |
| **the same, but only for owners that gossip had heard from** | Kept. |

The seeds gain little, since their clients soon ask for nearly every machine. So we also stopped one
simulated host with 463 machines, under 75 requests a second with Zipf 1.0. These are single runs, made
before hosts had witnesses. Without the second claim, every figure in the last two columns would be 0.

    cargo test -p roost-sim --test sim stopped_under_load -- --nocapture

| idle timeout | stopped for | guests lost | guests kept | sleeping machines kept |
| --- | --- | ---: | ---: | ---: |
| none | 6 s | 143 | 320 (69%) | |
| none | 15 s | 242 | 221 (48%) | |
| 2.5 s | 6 s | 55 | 46 (46%) | 272 |
| 2.5 s | 15 s | 82 | 19 (19%) | 196 |

So a wrong verdict is cheaper, but at the peak it is not free. The machines that are awake are mostly
the ones that are asked for, and a request takes its machine over at once.

The delay has a price when the host really is dead. Its machines are listed as `orphaned` for 20 s, their
timeouts fire up to that much later, and a first request in that time pays for the takeover. Each row also
costs a listing and a read more. A host that crashed or resigned cannot come back for its machines, but
its lease does not say who ended it, so it gets the delay too. We have not measured this price.

## What was checked

The second claim's own small model is gone, and the main model has two new worlds.

| world | what races | states |
| --- | --- | ---: |
| `second_claim` | volume writes, second claims and a taker, with real leases, of which the new one can end too | 2,706,438 |
| `second_claims_and_collection` | sleeps, collection, a delete and a new holder of the volume, with wrong clocks | 647,322 |

Each was also searched once with one more operation, in 5,877,533 and 10,054,057 states. Four rules have a
counterexample: writing the claim, writing it at one's own position, answering only under the lease of the
claim, and reading a refused claim back. Claiming the volume has no test of its own any more. The small
model's rival could write to the volume without having the machine, which no host in the main model does.

The simulator's oracle carries a machine's whole state into the new epoch, and no longer lets the end of a
lease excuse a loss unless another host has claimed the machine. The checker of real runs does the same
where it can tell, which is when the very next epoch is on the same host.

The commit has since become a fence entry, so that [no listing can miss it](../bugs/L01-slow-listing-gives-two-writers.md).
