# H30. After the remedy for a lost log, its machine's volume could never be attached or deleted

**State:** fixed

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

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
