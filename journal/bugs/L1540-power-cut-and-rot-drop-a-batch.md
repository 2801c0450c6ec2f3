# L1540. After a power cut, one rotten bit made `roost bucket` drop its last batch

**State:** fixed

**Found by:** a reading of what the fix of [L37](L37-rot-taken-for-a-torn-write.md) had left.

## How it showed

Two objects were acknowledged on an ext4 in a loop device. The device was copied, as a power cut would leave it, and a bit of the second was flipped.
The next start dropped that object, and said only that it had cut off a torn write.

## Cause

The mark that follows a batch was not synced. The next batch also overwrote it, so a cut in that write could destroy it.

## Fix

A batch is answered only once its mark has been synced, and the next batch is written after the mark. The same steps now keep both objects.
`4f9b157d` reads marks between records, and each build read what the other had written through six kills under load.

## Tests

`nothing_that_a_put_writes_is_unsynced_when_it_is_answered` and `rot_in_the_batch_before_a_torn_one_costs_no_write` failed without the fix.

## Cost

Each batch takes two syncs, and about 20 more bytes. In three runs of one client on a busy computer, the median put took 4.1 to 4.3 ms, where it had taken 3.6 to 3.9 ms.
Throughput was not measured. Damage that takes both a last batch and its mark leaves no trace, like any other cut of a file's end.
