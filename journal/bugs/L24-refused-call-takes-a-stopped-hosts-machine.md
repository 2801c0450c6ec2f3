# L24. A call that was refused took a stopped host's machine, and so ended its guest

**State:** partly fixed

**Found by:** a tester of the core, on `6a99c521`.

## How it showed

A host was stopped for 6 s. A `DELETE` with a wrong `Roost-If-Epoch` got 409 from another host. The guest was killed all the same, with its
memory and its unflushed writes. Without that call its host would have kept it. This broke `refusal-no-effect`.

## Cause

A host checked only the caller's token before it claimed an orphan. It made every other check as the new owner.

## Fix

Before it claims, it also checks the record that it has just read for the epoch, the checkpoint that the call names, and the change of settings.

## Tests

`a_call_that_is_refused_does_not_take_a_stopped_hosts_machine` failed without the fix.

## Cost

None.

## Two more such calls

**Found by:** a tester of the fix for L24, on `dec3641f`.

A fork under a name that was taken got 409, and a 257th checkpoint got 422. Each had taken the machine of a stopped host, and so ended its guest.
A fork now looks in the bucket before it asks the parent, if the replica has the child's name. The number of checkpoints is checked before a claim.
`nor_does_a_fork_under_a_name_that_is_taken` and `nor_does_one_checkpoint_too_many` failed without that. A fork with no `Idempotency-Key`
now costs a lookup if its name seems to be taken.

## What is left

Some refusals can come only after the claim. They are a 503 for a port on which the guest does not listen, and a fork's, if the name was
taken too lately for the replica to have it or the parent's forks come from too many moments.

A call that names the orphan's *last* epoch passes that check. The claim then begins a new epoch, and the call gets 409.
`known_bug_nor_does_one_that_names_the_orphans_last_epoch` shows it, and is expected to fail.

Neither way out has been built. Refusing without a claim would leave a status that shows an epoch in which no call is accepted, for 20 s or,
in a full fleet, for ever. Carrying the call out in the new epoch would break `if-epoch`.
