# Superseded guests

## The problem

A host that is silent for a lease looks like a dead one, and `failover` has its machines answer elsewhere within 10 s. If that host then ran again, it killed the guests of the machines
that had been taken. Their memory and their unflushed writes were still there, and nobody else had them.

That was listed three times, as L22, L24 and L1060, and each was argued to be beyond any design. The arguments were right about the takeover, and wrong about the loss.
It was no corner case either: in a separate test on 600 hosts, one slow computer cost 855 guests their memory with no fault injected.

## The decision

The old host hands its guest to the machine's present owner, which commits it as the checkpoint `superseded-<epoch>`. If nobody has seen the machine since the claim, the owner restores that.
[The protocol](../../docs/internals/protocol.md#a-superseded-guest) has the steps.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Who writes the guest? | The old host, into a log of its own | Not built. It would need a pin on packs that the taker may have dropped already, and a new kind of object to collect. |
| | A copy that runs with no claim until its first effect, as L24 proposed | Not built. It is a new state in which a mistake gives a machine two writers, and it keeps nothing once a request has been answered. |
| | **The present owner** | The fence is unchanged. The pages cross the network once more. |
| When are the packs kept? | If the old host may return, which takes a knock | Not built. A knock waits up to 250 ms, in the claim that a request waits for. And after 20 s a host counts as gone, though it has ten minutes. |
| | **Unless the lease says that it has exited or saved everything** | The taker has read that lease already. A computer that has really died costs up to twelve minutes of its machines' old packs. |
| Who sets the pace? | The old host pushes | Not built. The owner would have to keep, bound and time out each half-sent guest. |
| | **The owner pulls** | The old host serves pages from a frozen copy, and keeps no state. A repeat, a lost answer and a new owner are all one case. |
| How is "unseen" known? | A write before the first answer | Not built. It would add a round trip to every failover. |
| | **In the owner's memory, and in its release** | A second failover forgets it, and the guest is then only kept. |
| How are the packs freed? | A write for each machine, after ten minutes | Not built. A lost zone would cost one more write for each of its sleepers. |
| | **By the next entry, and by a write only if that frees a pack** | A dead host's machine that nobody asks for costs no write. |

## What the model showed

Two worlds have the hand-over among writes in doubt, collection, moves, second failovers, deletes and new lives. Each of five rules breaks a promise when it is taken out.

| Without | What breaks | Steps |
| --- | --- | ---: |
| keeping the packs in the claim | a needed pack is deleted | 14 |
| refusing a guest that is no longer awaited | the same | 13 |
| dropping memory whose writes to the volume were refused | memory is resumed with another volume that has the same count of writes | 15 |
| watching for a first effect | a seen epoch is undone | 15 |
| doubting an owner that was lost | the same | 14 |

## What was guessed wrong

- **That the old host knows which packs it pages from.** A commit in doubt may have landed just before the claim, which then keeps that commit's packs and not the earlier ones. So the log writer outlives
  the ownership until nothing is in doubt. It shared a status board with its actor, as the guest shared a console, so the actor gets a new board.
- **That a restore which the model begins is one that happens.** The first counterexample was an owner that took a guest back after it had been replaced itself. The fence refuses that write.
- **That old checkpoints could be dropped in the entry that makes a new one.** A client's restore of the oldest could then be checked, and find it gone once its guest was killed. They are dropped by the actor, like any other.

## What is left

- A guest whose changed memory does not fit in half of what its host has free is not captured, and only its root disk is kept. Sending it in pieces would need a space that can forget pages.
- A request that comes between the host's return and the end of the hand-over is answered by the new guest, and so the old one is only kept. Holding it back would delay a failover.
- A Linux guest that boots mounts its volume, which is a write. So a machine with a volume gets its memory back only if the taker resumed older memory, or started no guest.
