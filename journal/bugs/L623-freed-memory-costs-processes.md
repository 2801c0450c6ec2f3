# L623. A guest that had freed much memory lost its processes in a crash

**State:** fixed

**Found by:** a separate test of stored data.

**Reproduction:** lost/freed-memory-costs-processes-in-a-crash

## How it showed

A guest freed a heap of 1,200 MiB. For over a minute no flush saved its memory, not even one that was acknowledged, so a crash booted it.

## Cause

Each freed page is written as zeros, and was counted like a page to upload. The zeros left no room for a capture, and were staged at 16 MiB a second.

## Fix

Steps, queues and the limits of a flush go by *weight*, in which a page of zeros is a 64th of another. That is a little more than its entry in the map. To count it as nothing would have left the size of a step unbounded. A root disk still counts in pages against its budget and in the queue, which only slows a guest that writes zeros there.

## Test

`a_guest_that_has_freed_much_memory_keeps_its_processes_in_a_crash` and `zeros_weigh_next_to_nothing_in_a_space_and_in_its_steps`.

## Cost

A step sorts its pages by age. `roost_unsaved_bytes` counts memory by weight.
