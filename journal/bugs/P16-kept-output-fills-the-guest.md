# P16. Kept output filled a guest's memory, and every new command was killed

**State:** partly fixed

**Found by:** a tester of the clients.

**Attacked:** by reading

## How it showed

In a machine of 256 MiB, 160 detached commands each wrote 1.1 MB and slept. `roost exec m -- echo hello` then ended with 137.

## Cause

Nothing limited the output that the agent kept for all commands together, and it grew to 140 MiB. Until its `exec`, a new command
shares the agent's memory, so init took it for the largest process and killed it, which freed nothing.

## Fix

Kept output may take a quarter of the guest's memory. Past that, the commands that keep the most lose their oldest output, and
a client that attaches is told how much. To hold those commands back instead would stop a detached job for good. Output that an
attached or expected client has yet to take is never dropped. Init passes over a process that has not reached its `exec`.

What is left: the guides promise the last 1 MiB of each command's output, and past the limit less is kept. No guest of 256 MiB can
keep that in memory for 256 commands. To keep it on the root disk, or to refuse a command for which there is no room, has not been tried.

## Tests

- `all_logs_together_keep_to_the_limit_and_only_unwanted_output_of_the_largest_goes`, in `roost-agent`
- `known_bug_each_command_keeps_its_last_mib_however_many_there_are`, in `roost-agent`
- `a_process_that_still_runs_this_program_is_not_blamed_for_its_memory`, in `roost-init`

## Cost

In a machine of 256 MiB, less than 1 MiB is kept for each command once more than about 55 have written that much. Each client
that is attached and does not read can still make the agent keep 1 MiB beyond the limit. Images must be made again.

## Known issue

A client that attaches again gets less than the last 1 MiB of a command's output once the output that is kept for all
commands fills a quarter of the guest's memory: about 55 such commands in 256 MiB. It is told how much is missing.

Shown by `known_bug_each_command_keeps_its_last_mib_however_many_there_are`.
