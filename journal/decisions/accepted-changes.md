# Deciding by accepted changes

## The problem

The owner queued an edit unchecked, and went on deciding by its last commit. So a refused edit had effects ([W3025](../bugs/W3025-refused-edit-has-effects.md)),
a sleep undid an update that was still on its way ([W3026](../bugs/W3026-machine-told-to-stay-awake-sleeps.md)), and a queue of updates could be a minute long
([P3027](../bugs/P3027-queued-changes-hold-up-a-move.md)).

## Options

None of these was timed. They were judged by reading, and by the simulator.

| Question | Option | Verdict |
| --- | --- | --- |
| Where the intended state is | A second record, which the owner changes as it accepts | It has to be reset whenever a job is cancelled or fails, and it doubles what a sleeping machine keeps. |
| | The queued edits, applied to the last commit when asked | Chosen. An edit counts for exactly as long as its job lives, and an empty queue costs nothing. |
| An edit that only a queued one rules out | Refuse it for good | The queued one can still be cancelled by a reboot, and the refusal would then have been wrong. |
| | Have the router send it again | Chosen. It is refused once every state that the bucket may have rules it out. The first version looked only at the two ends, and the simulator found a 404 for a checkpoint that had landed unheard and was queued to be dropped. |
| A long queue | Drop the changes whose callers have left | A timeout must still land, and callers who wait would fill 9 s of queue anyway. |
| | Let changes of settings share an entry | Chosen. Flushes and checkpoints cannot share one, so a move also waits for a long queue before it stops its guest. |
| The answer to a change that shared its entry | The settings just after that change | An answer carries a row, and hosts would learn two different rows with one stamp. |
| | The entry's settings | Chosen. |

The queue still answers two questions that the final record cannot: whether a checkpoint is dropped on the way, and whether memory is lowered on the way.

## Costs

Changes that share an entry share one `machine.updated` event. While changes are queued, each decision about sleep copies the record.
