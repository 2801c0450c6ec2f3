# W44. A machine could sleep under a command that was to keep it awake

**State:** fixed

**Found by:** a run of the end-to-end tests on a busy computer.

**Attacked:** yes

## How it showed

`a_detached_command_keeps_its_machine_awake_only_if_asked_to` failed once. The machine was paused before its command had ended.

## Cause

This was found by reading the code. The agent kept a machine awake with the lock that programs use. While one of them held it exclusively,
the agent tried for it every 20 ms. If the host asked between the release and the next try, nobody held it, and the machine counted as idle.

## Fix

The agent has a lock of its own, which only root can open, and init looks at both.

## Tests

The test above has a program hold the lock while such a command starts. It meets the gap only by chance.

`a_command_keeps_its_machine_awake_while_a_programs_lock_changes_hands` forces it. Its command stops the agent for 3 s, and the program gives up the lock meanwhile.
With the agent on the programs' lock again, the machine was paused under the command. That shows that the gap was real and is closed. It cannot show that the
one failure had no other cause.

## Cost

Images must be made again.
