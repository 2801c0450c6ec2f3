# W1010. Usage fell when machines left a host that had over 512

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/drain-of-a-full-host-empties-usage

**Reproduction:** wrong/usage-falls-at-a-restart-past-512-machines

## How it showed

For 15 s after a drain or a restart, 50 MiB counted as nothing, and creates passed the quota.

## Cause

A host listed its 512 largest machines and gave a sum for the rest. A reader had to guess which machines a sum covered, and W549 changed that guess.

## Fix

[Hosts list every machine](../decisions/usage.md), and there are no averages.

## Test

`no_move_restart_or_rescue_changes_a_figure_with_over_512_machines_on_each_host`,
`no_move_restart_rescue_partition_or_lost_list_changes_a_figure_on_any_host`

## Cost

A host makes up to one more write every 15 s. With 2.4 million machines in projects, a reader keeps some 90 MB of lists, where it fetched 35.
