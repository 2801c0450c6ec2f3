# L37. One rotten bit made `roost bucket` drop up to 255 other objects at its next start

**State:** fixed

**Found by:** a tester of the operator's tools, on `821b80c3`.

**Attacked:** yes

## How it showed

A bit flipped in one of 200 acknowledged objects, and their segment was compacted. After a clean restart 5 were left, and the log said only that a torn write
had been cut off.

## Cause

Only a later batch in the same segment showed that a batch had been synced. So damage in any segment's last batch, however old, passed for a crash, and all
from there on was cut off. The compactor writes up to 256 objects in one batch.

## Fix

After each sync the writer puts a mark at the segment's end, which says that all before it is durable. A rotten body is now
kept like any other, for the hosts' hashes to find, and a rotten head stops the start and cuts nothing.

## Tests

`rot_in_the_last_batch_of_a_segment_costs_no_other_write` and `rot_in_the_head_of_the_last_write_stops_the_start` failed without the fix.
`a_torn_last_write_is_dropped_whole` now removes the mark before it tears the write, since a write that is torn never gets one.

## Cost

One more small write for each batch. It was not synced until [L1540](L1540-power-cut-and-rot-drop-a-batch.md). An earlier build reads a mark as the tombstone of an empty key.
