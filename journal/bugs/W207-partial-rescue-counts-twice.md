# W207. A project's stored bytes could be counted twice during a rescue

**State:** fixed

**Found by:** reading the code.

## How it showed

While only some of a dead host's machines had been taken over, those counted twice in their projects' usage and against `max_stored_mib`.

## Cause

A host's record has one sum for each project. `read_usage` counted all of it for as long as that host owned any machine.

## Fix

A dead host's sum counts in proportion to the project's machines that the replica still gives it. The number of machines is then exact, and memory
and bytes are estimates until the last is taken. Exact bytes would need a figure for each machine in every record, each of which every host reads.

## Test

`a_dead_hosts_machines_count_once_while_only_some_have_been_taken`
