# W1014. Usage fell for a moment during an upgrade

**State:** fixed

**Found by:** a separate test of upgrades.

## How it showed

105 MB counted as 13.

## Cause

A host of the last release gives only a sum. Once its machines had moved, nothing spoke for them until their new owner wrote its record.

## Fix

A reader reads the log of a machine that no list has.

## Test

`a_machine_counts_in_full_on_a_host_which_gives_only_a_sum_and_on_its_way_there_and_back`

## Cost

While such hosts have a project's machines, a reader reads those logs, each at most every 30 s.
