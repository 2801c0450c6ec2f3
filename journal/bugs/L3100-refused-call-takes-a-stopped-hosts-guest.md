# L3100. A call that was refused for its epoch cost a stopped host its guest

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A host was stopped for 15 s, and one `exec` came with `Roost-If-Epoch`. It got 409. Its machine had a volume, and lost its memory and a synced file
of its root disk. A tunnel did the same.

## Cause

Calls on a guest travel as requests, and a request's `Access` had no epoch. So the machine was taken over and woken, and only then was the epoch
compared. The new guest wrote to the volume or gave an answer, and the old one could no longer be restored.

## Fix

`Access` has the call's epoch and life, and `Access::check` is asked before a claim, before a wake and at the gate. A request that names the present
epoch still has the machine taken, but no guest is started. [The decision](../decisions/conditions-at-the-entrance.md) says why, and what is done beside
hosts of format 7.

## Tests

`a_request_for_a_stopped_hosts_epoch_starts_no_guest_and_costs_that_host_none`, `a_request_for_another_epoch_or_life_takes_no_machine_and_wakes_none`
and `a_tunnel_that_is_refused_for_its_epoch_starts_no_guest_in_either_format`.
