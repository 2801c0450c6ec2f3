# W806. A fork by `count` that could not fit made some forks, and was called retryable

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** wrong/fork-by-count-fills-the-fleet-and-fails

## How it showed

Six forks of a Linux machine were asked for, and only three slots were on a host with QEMU. Three were made, and every repeat got 502 without their names.

## Cause

The check for room counted hosts that could not run the parent's image, and any failure after the first fork was reported as 502.

## Fix

Only hosts that can run the image count. An attempt that has made nothing gives its real error, and every error names the forks that exist.

## Test

`forks_by_count_of_a_linux_machine_do_not_count_on_a_host_without_qemu`, and `repeats_of_a_call_for_all_come_to_an_end_in_a_full_fleet`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

The call first asks the parent's owner for its settings. If other calls take the slots meanwhile, one 502 still comes before the 507, since a refusal promises no effect.
