# W542. Usage fell when machines moved, and hosts of one name hid each other's

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/drain-empties-usage-and-lifts-the-quota

**Reproduction:** wrong/partial-rescue-counts-twice

**Reproduction:** wrong/hosts-of-one-name-hide-usage

## How it showed

For up to 20 s after a drain a project had no machines and no bytes, and could pass its quota.

## Cause

A record had one sum for each project, which counted whole or not at all.

## Fix

[Records list machines](../decisions/projects.md#usage), and each living machine's latest entry counts.

## Test

`what_forks_keep_counts_once_and_no_move_or_crash_changes_a_figure`,
`machines_count_on_hosts_of_one_name_and_on_a_host_that_cannot_list_them_all`

## Cost

A host's record grows by about 100 bytes for each of up to 512 machines, and by what they share.
