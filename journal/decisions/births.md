# What a birth records, and what may come before it

Fourteen bugs, L3180 to W3193, were of three kinds. A call acted before its last check. A repeat worked its answer out again. An import
inferred who or what something was from data that had another purpose. Nothing here was timed.

## An imported machine's epoch

Clients outlive a restore, and compare the epoch that they last saw with `unbroken_since_epoch`. The export cannot know how far the original got.

| Option | Why not |
| --- | --- |
| The export's epoch plus one | One move after the export defeats it. |
| A fixed gap | A second restore from one export would begin where the first did, below the epochs that the first went on to. |
| The date in seconds | A machine that is restored several times a second outruns it, and so would its exports. |
| **The export's epoch, a million, and the export's age in seconds** | Chosen. It fails only if the original begins a million epochs more than seconds pass, or an earlier import more than one a second. |

A life keeps 32 bits of an epoch, so the gap stops at 2^31, after some 2,000 restores of restores. Two runs of one import now choose different epochs,
so a machine takes the epoch in which its volume was reserved, if that is later. The budget for `Roost-Moved-From` charged a read for each epoch, and
is now capped by the log's length.

## A project's identity

A random number, drawn at the create, was the first idea. No project in an existing fleet or export has one, so it would have needed a second rule for those.
The fleet that a project was made in is known for all of them: it is the exported fleet, unless an import has recorded another.

## A fork's quota

A check without a reservation would lose to a racing create, after the parent had been taken. A reservation of its own, released afterwards, would double the
writes to the project's record. So the fork's one reservation is taken earlier. A save can outlast it, and the fork then reserves again.

## Counting a warning as told

A new command would have waited for format 8, and left the bug in place until then. A field of `Update` that old owners ignore needs no format, since those
count the share instead.

## A secret's first domains

To bind first and undo after a refusal would let other tokens use the secret in between, and a crash would leave it bound. To bind last fails closed, and was tried
first. But `of_first_rules_that_race_only_those_for_one_domain_are_set` failed: the losers had made machines by then, and got 502. So a call first holds the secret, which no
answer shows, and others wait for its outcome.

## What was not done

- **An export of a machine whose two disks both change during every reading** still gives up after 50. To follow both logs by single reads would narrow the window,
  but a missing entry may be one that has been collected. An older root disk beside a later volume would hide a `flush`.
- **A repeat can get 507 while its first try is on its way,** if the fleet is full then and has room when that try arrives. A slot that the first try holds is
  already counted as free. No host can tell a try that has yet to arrive from a later repeat.
- **An import into a fleet with other processors** can still send memory to a host that sets it aside. Adding the export's models to the fleet's list would not
  help, since hosts tell each other only the one that they boot with.
