# P2140. A machine's status was `unknown` or `orphaned` in the middle of a planned move

**State:** fixed

**Found by:** the check of the promises from outside, as a break of `idle-sleep` in `small-crashes`. It fits an earlier report in `moves` too, whose history was not kept.

## How it showed

A machine had had no request for 4 s, and its status was neither `asleep` nor `paused`. Every host was healthy.
With that run's seed, the balancer moves one machine every 3 s just when the checker asks. Asked every 30 ms, one of two runs showed an `unknown` and an `orphaned`, each within 0.1 s of a move in the host's log.

By the code, E2B's `get_info` got 503 in the same moments, or called a running sandbox paused.

## Cause

A move is two entries. The old owner stops showing the machine before it sends the release, and the taker shows it only after its claim.
A status that came between was answered from the bucket: `unknown` before the release had landed, and `orphaned` after it.

We had guessed that the machine was running: woken by a move, or kept awake by a broken upload or a deferred commit. None of those showed in 176 quiet spells that were watched throughout.

## Fix

If a machine has no owner, or its living owner lacks it, the status asks its first three choices of host. A host that is claiming the machine answers once it has, within 2 s.

| Option | Outcome |
| --- | --- |
| Read the bucket again until there is an owner. | Not built. A machine that was released with no taker, as in a restart, would hold every status up for 2 s, and each command begins with one. |
| Let the checker accept `unknown`. | No. Every host could be asked, and users see the same. |
| **Ask the likely takers.** | It costs no call to the bucket, and no wait unless a claim is under way. |

## Tests

`a_sleeping_machine_is_asleep_throughout_its_move_to_a_new_host`, `a_machine_is_neither_orphaned_nor_unknown_while_its_host_drains`

## Cost

A status of a machine with no owner makes three more calls to peers. It is still `orphaned` if the taker is a later choice, or takes more than 2 s.
