# L45. A checkpoint or a fork kept a root disk's earlier writes waiting behind its memory

**State:** partly fixed

**Found by:** a tester of the core, on `f9b1cd6e`.

## How it showed

The bucket carried 4 MiB/s. A probe with 320 MiB of new memory wrote one page to its root disk, and was checkpointed or forked. It stopped
answering after 55 s, and a power cut after 65 s lost the page.

## Cause

A capture is one entry, and no flush can overtake it. [L26](L26-busy-volumes-starve-flushes.md) put the root disk ahead of the memory only for a sleep,
and only on a link that was known to be full.

## Fix

The root disk now goes first for a checkpoint, a fork and a client's flush too. It also goes first if the capture is more than the link carries in 10 s.
To know that, an idle link is measured before a capture of 64 MiB or more that has writes to the root disk in it.

## Tests

`nor_does_it_wait_for_the_memory_of_any_other_save_though_the_link_was_idle` failed without the fix. The tester's script now holds for a checkpoint and for a fork.

## Cost

Such a save costs one write more on a narrow link, and a crash between its two entries boots the machine with its newest disk. On any link, a large save
waits for a few samples if its host has taken none in the last minute.

## What is left

A write that is made while its machine's memory is being uploaded still waits for all of it. If that takes a minute, the machine stops answering in time, but
a crash loses the write. `testing/blackbox/known-bugs/L45-write-waits-behind-a-long-save.py` shows it. Nor is a periodic flush of a Linux guest split, or a
capture of under 64 MiB on a link that is idle.

A later disk cannot be committed before the capture, whose entry would then take the disk back. A fix needs a checkpoint or a share that is committed
without becoming the machine's saved state, or else must make every write wait for the whole upload. Neither has been tried.
