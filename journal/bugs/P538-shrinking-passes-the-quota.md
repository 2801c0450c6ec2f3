# P538. Lowering `memory_mib` freed memory that the guest kept

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** promised/shrinking-passes-the-memory-quota

## How it showed

Twelve running guests had 5,088 MiB under a quota of 512.

## Cause

The quota counted the size for the next boot.

## Fix

A machine counts for the most that its settings, its guest or its checkpoints have, and a fork for what it resumes with.

## Test

`memory_counts_for_as_long_as_a_guest_a_checkpoint_or_a_fork_can_run_with_it`

## Cost

A project's machine does not boot while a lower size is being committed.
