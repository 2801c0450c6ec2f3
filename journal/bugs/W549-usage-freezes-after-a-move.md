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

[A reader reads the log](../decisions/usage.md) of such a machine. A first fix preferred the present owner's sum, which caused W1010.

## Test

`a_machine_counts_in_full_on_a_host_which_gives_only_a_sum_and_on_its_way_there_and_back`

## Cost

None was found.
