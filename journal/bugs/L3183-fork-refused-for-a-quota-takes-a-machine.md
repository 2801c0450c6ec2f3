# L3183. A fork that was refused for a quota took a stopped host's machine

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A project was at its quota, and its machine's host was stopped. A fork got 429, and the parent had lost its latest writes to memory and its root disk.

## Cause

The parent was shared, and so taken over, before the fork's room was reserved.

## Fix

Room for the fork and for its copy of a volume is reserved first, and held while the parent is shared. Forks by `count` did so already.

## Test

`a_fork_that_is_refused_for_a_quota_does_not_take_a_stopped_hosts_machine`, and
`a_fork_whose_copy_of_a_volume_has_no_room_does_not_take_a_stopped_hosts_machine`

## Cost

A fork in a project first asks for its parent's status. One that gets 502 keeps its room for a minute, even if only the share failed.
