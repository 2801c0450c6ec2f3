# L1165. A `connect` undid a later pause, and its timeout destroyed the sandbox

**State:** fixed

**Found by:** a separate test of the fix of L1027.

**Reproduction:** lost/connect-undoes-a-later-pause

## How it showed

A pause came while a `connect` was waking a sandbox, and got 204. The same `connect` then woke the sandbox again, and gave it a timeout that killed it.

## Cause

Since L1027, `connect` waited for a wake, and only then sent the timeout and another wake. A pause, or the death of the host that had taken the call, could come between them.

## Fix

The owner wakes such a sandbox and sets its timeout in one command, and sets none if the wake fails. `connect` sends both its commands at once again.

## Test

`an_extension_wakes_a_paused_machine_in_one_step_and_undoes_no_later_pause`

## Cost

A `connect` whose wake fails tries it twice. An owner of an earlier release sets the timeout even if the wake fails, as it always has.
