# P625. A save of many zeros failed on a sound bucket

**State:** fixed

**Found by:** a separate test of stored data.

**Reproduction:** promised/save-of-zeros-fails-on-a-sound-bucket

## How it showed

A suspend of 2 GiB of zeros got 502 after 9 s, though entries landed all the time.

## Cause

It took 257 steps, and none had enough bytes to count as progress. Pages that are all alike did the same.

## Fix

Steps go by [weight](L623-freed-memory-costs-processes.md), and a step of memory is progress however few bytes it has.

## Test

`gigabytes_of_zeros_are_saved_within_a_calls_time` and `a_flush_and_a_checkpoint_save_memory_beside_a_neighbours_large_sleep`.

## Cost

None is known.
