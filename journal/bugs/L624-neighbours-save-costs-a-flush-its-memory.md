# L624. A neighbour's large save cost a flush its memory

**State:** fixed

**Found by:** a separate test of earlier leads.

**Reproduction:** lost/neighbours-sleep-costs-a-flush-its-memory

## How it showed

While one machine was suspended with 1,100 MiB, a quiet one was flushed. The flush got 200, saved no memory, and gave up what had been saved before.

## Cause

One capture could fill the host's whole allowance of queued pages, and a flush that found no room went on without the memory. Also, large saves that had waited for long took every turn, so a periodic flush could not land before its root disk had to go alone.

## Fix

No machine counts against the host for more than its own 64 MiB. A client's flush waits for room, and is refused if it is preempted or its time runs out. A running guest's save of up to 8 MiB alternates with the others, and one of up to 1 MiB goes beside them unless the link is full. When saves of any size could pass, and a whole step could go beside, a root disk's flush took 55 s. Alternating on a full link alone changed nothing: the link was not seen as full, and each pair of the neighbours' steps took 9 s.

To uncount a capture's pages as they land would not have done: a capture of 4 GiB would still have shut the others out for most of its upload.

## Test

`a_flush_and_a_checkpoint_save_memory_beside_a_neighbours_large_sleep` and `a_running_machine_always_has_saved_memory_beside_neighbours_sleeps_that_take_minutes`.

## Cost

A host may hold 16 large checkpoints at once, where it held one. Each is still staged first if the host has no memory for it. A flush can get 503 where it got 200.
