# W3149. A new machine answered a keyed command with a deleted one's output

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A fork of a fork took the deleted first machine's name. A command with a key that had been used there did not run.

## Cause

Keys are in the guest's memory, and only the machine's name set a fork's apart.

## Fix

The owner tells the agent the machine's life, and a key counts only in its own. To hash the life into the key would have run a repeat
across an upgrade twice. For the same reason a key that came through a host of format 7 counts in any life.

## Test

`a_later_machine_of_a_name_has_its_own_keys_and_an_image_has_no_ended_commands`, `a_key_counts_only_in_its_own_life_unless_a_host_names_none`

## Cost

A key takes 24 bytes, and not 16. A running guest keeps its agent, and so the bug, until it is rebooted.
