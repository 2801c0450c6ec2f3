# W3028. A suspended machine was said not to be after a move

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

A client suspended a machine, and its host was drained. The status then had `Roost-Suspended: false`, so the follower of a command would have woken it.

## Cause

Only the owner's memory had the suspend, and only for one epoch.

## Fix

A release says so in an ignorable field, `suspended_in`, and a second claim keeps it. No other entry has it, since a wake writes nothing that could take it back.
So a machine whose host has crashed still counts as not suspended, and its status says that it went back.

## Test

`a_machine_is_said_to_be_suspended_through_moves_and_second_claims_until_it_is_woken`.
