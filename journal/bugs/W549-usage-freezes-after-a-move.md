# W549. Usage froze when a machine moved to a host that gives only a sum

**State:** fixed

**Found by:** a separate test of the fixes to projects.

**Reproduction:** wrong/usage-freezes-after-a-move-to-an-old-host

## How it showed

A machine moved to a host of the last release and wrote 60 MiB. They counted as nothing, and its project passed its quota.

## Cause

The earlier owner's entry always beat the present owner's sum, and a host that has no machines, or has gone, never drops its entries.
A host with too many machines to list gives a sum too.

## Fix

A reader prefers the present owner's sum, as soon as the sums cover enough machines to include this one.

## Test

`a_machine_that_has_moved_to_a_host_which_gives_only_a_sum_counts_by_that_sum`

## Cost

None was found.
