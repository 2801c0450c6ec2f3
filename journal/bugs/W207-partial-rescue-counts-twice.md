# W207. A project's stored bytes could be counted twice during a rescue

**State:** fixed

**Found by:** reading the code.

## How it showed

While only some of a dead host's machines had been taken over, those counted twice in their projects' usage and against `max_stored_mib`.

## Cause

A host's record has one sum for each project. `read_usage` counted all of it for as long as that host owned any machine.

## Fix

[Records list machines one by one](W542-usage-is-counted-by-host.md). A first fix scaled a dead host's sum by the machines that it still had, which was only an estimate.

## Test

`a_dead_hosts_machines_count_once_while_only_some_have_been_taken`
