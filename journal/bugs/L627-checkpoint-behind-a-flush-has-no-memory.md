# L627. A checkpoint that waited behind a flush had no memory

**State:** fixed

**Found by:** a separate test of stored data, and seed 162596980026415 of the simulator with `--large`.

**Reproduction:** lost/checkpoint-behind-a-flush-has-no-memory

## How it showed

A sleep took 50 s to upload. A flush and a checkpoint were asked for, and then a request wrote to the root disk. The checkpoint got 201, with that write and no memory.

## Cause

A committed capture was handed to the jobs that followed it, up to the first that had contents. The checkpoint behind the flush got none, and took the saved state, which the later disk had passed.

## Fix

A job names its capture when it is queued, so the order of the queue no longer matters.

## Test

`a_checkpoint_or_a_fork_of_a_sleep_has_its_memory_though_a_flush_is_queued_between`.

## Cost

None is known.
