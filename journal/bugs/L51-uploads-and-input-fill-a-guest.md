# L51. Parallel uploads or input filled a guest with the agent's buffers, and its programs were killed

**State:** fixed

**Found by:** a tester of the clients. Two testers then found what the first fix had missed.

## How it showed

In a machine of 256 MiB, a program held 100 MiB. 32 uploads of 4 MiB at once all succeeded, and the program had been killed. So it
was by 48 `roost exec` whose commands waited before they read 4 MiB each. With 128 uploads the kernel killed the agent too.

## Cause

The host limits how many calls an agent has, but nothing limited their bytes. An upload kept about a dozen pieces of up to 400 kB, its
socket's buffer could grow to 1.6 MB, and a message of input stayed in memory until its command had read it.

Two fixes then added budgets that came to three eighths of the memory, while init kept only a 64th for the agent and killed a command for
whatever the agent used beyond that. So 12 calls of 1 MiB still killed a program of 140 MiB, and one message of 11 MiB was decoded whole.

## Fix

The agent has a reserve of a 16th of the memory, and all its data is either in a spool, which moves to the root disk, or within a connection's window.
Init no longer kills a command for the agent's transfers. [The agent's memory](../decisions/agent-memory.md) has the design, the earlier fixes and the numbers.

## Tests

- `linux::exhaustion::hundreds_of_calls_on_the_agent_and_a_huge_one_leave_a_program_its_memory`, which replaces two scripts that showed the bug
- `a_transfer_that_memory_does_not_allow_is_refused_at_once_and_other_calls_are_not`, `input_past_the_limit_waits_on_the_disk_and_comes_back_whole`,
  `input_is_decoded_in_any_pieces_as_it_would_be_whole` and `downloads_that_are_not_read_hold_little_and_go_on_when_they_are`, in `roost-agent`

## Cost

It needs a new image. Commands get 10 MiB less of 256.
