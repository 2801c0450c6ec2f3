# S561. A commit gave the copy of a closed machine the network

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** security/commit-lets-a-closed-machine-out

## How it showed

A machine with a volume and no `outbound` was committed, and a line in its profile sent a private file out.

## Cause

Every guest that a build booted had outbound network.

## Fix

Whoever boots a guest chooses its network. A commit's is open only if its machine has `outbound` and no rules. Guests that are only read from have none.

## Test

`a_commit_to_other_sizes_boots_with_them_and_reaches_no_more_than_its_machine`.

## Cost

The copy of a machine with egress rules does not reach even what those allow.
