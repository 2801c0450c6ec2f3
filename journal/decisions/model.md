# The model

## The problem

The fence, the lease, volumes and collection were each argued safe on paper, one at a time. They meet
in the same objects: collection frees the positions that the fence depends on. One such hole had been
found only by chance ([fence.md](fence.md)). A simulator samples orders of events, and some of these
races need twenty calls in one order. We wanted every order, for small fleets.

`testing/model` is one model, on stateright. It was written from the code, but separately
from it. A step is one call to the bucket, and a host can stop between any two.

    cargo test -p roost-model -- --nocapture     # counts, and every counterexample

The crate also holds a separate, small model of [witnesses](witnesses.md).

## Keeping it finite

| option | outcome |
| --- | --- |
| a small model for each part | not built: the doubts are about how the parts meet |
| the real code under the checker | not built: stateright must copy and hash a state, and a future allows neither |
| one model, every operation, real leases, breadth first | ran out of 12 GB after 44 s |
| **one model, bounded eleven ways, depth first** | 7.7 million states in 67 core-seconds; the largest world took 30 MB. It has since grown to fourteen worlds and 9.7 million states |

Three things made it small.

- **Wrong clocks are cheaper than right ones.** Stored data must be safe when leases mean nothing. So
  most worlds have a lease with one state: others find it ended, and its holder relies on it. That
  includes all that a good lease allows. Only two worlds pay for time, and they check the answers.
- **A lease has no counters.** Times are countdowns, and an ETag is "still the latest or not". So a
  holder can renew for ever in a few states.
- **A crash is a pause that never ends,** and needs no step.

## What was searched

Measured on a shared 32-core machine. With the counterexamples, the tests take 8 s there.
The last column was run once, before the three newest worlds: two timeouts where there was one, and the changes that are noted.

| world | what races | states | deeper, once |
| --- | --- | ---: | ---: |
| `leases` | renewals, revocations and endings of two leases; two takers | 124,464 | 364,102 (a term of 3 ticks) |
| `failover` | lease, fence, takeover, volume and collection together | 1,170,487 | not finished in 400 s (a second mortal lease) |
| `rival_takers` | an owner that collects, under two takers | 238,644 | 1,198,080 |
| `stale_volume_owners` | three owners in a row write the volume | 717,716 | 3,508,529 |
| `rival_creators` | one name, one volume, and its deletion | 771,017 | 3,750,792 |
| `a_volume_moves` | takeover, delete, name reuse, a new holder | 581,852 | |
| `a_grave_frees_its_volume` | a grave is cleared under a late write and a new holder | 414,660 | |
| `a_volume_is_deleted` | two deletes, a reservation and an audit | 365,573 | |
| `stray_creates` | one call on two hosts, while its name is used again | 55,741 | |
| `checkpoints` | restores and lost guests under a takeover | 396,960 | 1,782,842 |
| `a_fork_races_its_parent` | pins against closing, dropping and deleting | 770,356 | 2,712,122 |
| `a_fork_grows_up` | a fork lets go of its parent | 545,716 | 2,588,607 |
| `three_generations` | graves of forks of forks; a reused name | 904,107 | 3,498,660 |
| `everything` | every operation, four at a time | 2,669,634 | 11,427,320 (five at a time, no timeout) |

No promise was broken. Each world must also show what it is there for, such as a doomed claim, a write
that is still on its way after its position was collected, or two owners answering under wrong clocks.

## Each safeguard taken out

All 35 give a counterexample, each as a test. None is needless. The search runs on several threads,
so the lengths are near the shortest and vary a little.

| without | what breaks | steps |
| --- | --- | ---: |
| conditional writes; keeping seals; the nonce | an acknowledged commit is lost | 6; 8; 6 |
| the taker's confirm; the reader's second listing | the same | 9; 10 |
| reading a refused write back | a create is refused, and has happened | 9 |
| the lease check; awaiting the lease's end | two owners answer | 6; 5 |
| waiting out a revocation; counting from the send | the same | 7; 11 |
| `If-Match` on a renewal; on an ending | the same | 11; 11 |
| stopping before a release is sent | the same | 12 |
| stopping before a lease is given up | a stale answer | 7 |
| the durable acknowledgement | a volume write is lost | 4 |
| fencing the volume; its epoch rule; its holder rule | the true owner's volume write is refused | 13; 22; 34 |
| forestalling before clearing a reservation | two machines have one volume | 13 |
| a marker before a volume's grave | nothing leads the replicas to a deleted volume | 10 |
| a grave fencing its volume | a late write leaves garbage that nobody will delete | 7 |
| a grave freeing only the volume that it held | a living machine loses its volume | 17 |
| knowing one's own grave; reading earlier graves | one call makes a machine twice | 7; 12 |
| volume durable before memory | memory resumes with other disks | 22 |
| comparing the count of writes; a flush withdrawing memory | the same | 4; 4 |
| deleting only after the commit; only one's own packs | a needed pack is deleted | 6; 5 |
| pin then check; close then list; counting unborn forks | the same | 7; 7; 9 |
| unpinning last; a grave's shares; a grave's own pin | the same | 4; 6; 10 |

The volume's three rules are tested against a promise that was added for them: the bucket never refuses
the machine's true owner. The log keeps acknowledged writes whoever seizes it. What those rules prevent
is a stale host killing a healthy guest by taking its volume.

## What it found

Nothing in the protocol. Its one counterexample was our own mistake: the first draft used a host's
number as its nonce, so a host took its own grave for its own birth. That run did show something true.
When two hosts create one name with one volume, the second may forestall the very position that it aims
at. It then loses an attempt and tries the next. That costs time and nothing else, so it stays.

Three later changes were added afterwards: a grave fences its volume, a volume's delete writes a marker, and a
create reads earlier graves. Each needed a promise of its own, and none broke an older one. The first world for
the grave's fence gave no counterexample without it, because there a taker had always fenced the volume already.
The owner has to delete the machine itself, with a write on its way.

Reading the code in order to model it found more than the search did: see [bugs.md](../bugs.md). Those
bugs were all where the model does not look.

## Catching up with the code

The code had ways to end a lease that the model lacked, and one of them gave a split brain
([takeover-proof.md](takeover-proof.md)). Three worlds and seven safeguards were added. No promise was broken in them.

| world | what races | safeguards, each with a counterexample |
| --- | --- | --- |
| `lease_shortcuts` | false rumours, removal, a term counted from a listing, and the crash monitor | the taker's own read; the remover's own read; comparing the listed version; counting from the listing's answer; the monitor's wait for the exit |
| `tombstones` | a deleted machine's entries are redacted under paused takers and creators | a redacted entry is never taken for the end of the log |
| `tombstones_of_ancestors` | the same, under a fork of a fork | a redacted entry keeps its birth, so that its pin holds |

A tombstone can now also be put in a log that has no entry yet, as in the code.

## What it leaves out

- **Deadlines, and progress.** It checks that nothing bad is stored or answered. A call that acts long
  after its caller gave up is lawful here, and three bugs were of that kind.
- **The code.** It shares none. The simulator and the trial run the real thing.
- **Pages of a listing.** A listing is one step, and the read after it another. The last key of an
  ascending listing is the true last when its final page is read, so pages add nothing to finding a tail,
  and nor does beginning at a position that the log has reached.
  The sweep after a claim uses a fresh listing, where the code uses the one from before the claim.
- **A store that breaks its rules,** except for listings of leases. [docs/internals/store.md](../../docs/internals/store.md) has the rules.
- **Entries that name an earlier one for their checkpoints,** and the redaction of a tombstone itself.
- **Most markers, side packs and leaks.** It shows that no needed pack goes. That every other one does, it
  shows only for a deleted machine's volume. The only markers are those of a volume's delete, and
  an audit that reads one is taken to have told everyone. The simulator found a bug behind that assumption.
  A pin is written in one step and never times out.
- **Size.** At most four hosts, three operations each, one timeout, one checkpoint and one share a
  machine, and one life of one volume. A bug that needs more is not found.
