# H30. After the remedy for a lost log, its machine's volume could never be attached or deleted

**State:** limit

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

A machine whose name had been used before lost its log, and the operator deleted its intent record as `roost fsck` advised. Every attachment and every delete of its volume then
got 503, for ever. That broke `all-answer`.

## Cause

The holder's birth counted as one that might still land. It is aborted by a tombstone in its place, but the log no longer reached that place.

## Fix

A birth is aimed only at the place after a log's end where nothing lives. So if the log is confirmed to end short of that, and no intent record says that it was lost, the holder counts as gone.
The volume's own fence still keeps any old writer out.

## Tests

`damage::the_volume_of_a_lost_log_is_freed_though_its_name_had_been_used_before` failed without the fix.

## Cost

Freeing a volume from a birth that never landed takes two more calls of the bucket.

## A running holder lost its volume

**Found by:** a tester of this fix.

The bucket lost both the log and the intent record of a running machine. Its volume was then given to another, and the old holder read stale pages until a write of its own was
fenced. Earlier builds did that only in a name's first life.

A holder whose birth is not in the bucket now keeps its volume for as long as the replica shows it with an owner whose lease has not ended. That takes one read of the lease.
`damage::a_running_machine_keeps_its_volume_though_the_bucket_has_no_trace_of_it` has a first life and a later one, and failed without this.

## What is left

**Found by:** a tester of this fix.

If a fork whose name had been used before loses its log and its intent record, its pin is never collected, and neither are the packs that it keeps. Nothing is lost but space.

The rule that frees a volume would free the pin too. It was not applied, because the collector has no replica to ask. It would delete the pages of a fork that is still running,
which is the mistake above with a worse end.

The pin could be freed, so keeping it is a choice: collection leaks where it might otherwise lose. The collector could pad the log with tombstones up to the place of the birth, and then call `abort_birth`, which would free the pin.
The risk is a log that is put back later: tombstones would stand in its places, and the packs that it names might be gone. Keeping the pin costs only space.

That fix was built, with `Log::pad_past` in `abort_birth`, and not kept. It collected the pin, and so failed `the_pin_of_a_lost_fork_whose_name_had_been_used_before_is_kept`, but none of the fence's 83 other tests.
Only an operator knows whether the log will come back. It also takes a bucket that has lost two acknowledged objects, which the promises assume it does not.

## What holds

No data is lost, and the pin stays: `the_pin_of_a_lost_fork_whose_name_had_been_used_before_is_kept`.
`roost fsck` names the pin, so that an operator can delete it: `fsck_names_the_pin_of_a_fork_that_is_lost_without_a_trace`.
