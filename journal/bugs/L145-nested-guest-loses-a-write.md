# L145. Guests had nested virtualization, under which trimming could lose a write

**State:** fixed

## How it showed

By reading only. While a nested guest runs on Intel, KVM holds two of its pages by reference. Trimming drops pages by truncation, so the processor would go on writing to copies that are no longer mapped.

## Cause

`-cpu host` passes `vmx` or `svm` on, and performance counters too.

## Fix

A guest that boots under KVM gets none of them. Saved memory must meet the processor that it was saved on, so the device state is followed by its `Hardware` when that differs from format 5's. A state without it is read as before. Hosts of format 5 cannot read the addition, so the new processor is used from format 6 on.

A guest that still has nesting keeps its private copies, unless its only processor is parked. A new machine does not resume an image's snapshot that has nesting, but boots.

## Tests

`memory_is_resumed_on_the_hardware_that_it_was_saved_on`, and a check of the guest's flags in `machines_boot_pause_sleep_fork_move_and_fail_over`. No test runs a nested guest.
