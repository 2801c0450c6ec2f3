# W3. Attaching again skipped output, or found no command after `--detach`

**State:** partly fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

## How it showed

Lines were missing between an `exec` that a suspend had ended and the `--attach` that it advised. A command that
ended just after `--detach` could not be attached to.

## Cause

The agent took output for delivered once it was in a socket.

## Fix

`exec` acknowledges what it has written, and its advice names its exact offset. `--detach` asks for no output. An
attachment that begins after output which nobody is known to have says so, in a line on standard error.

E2B's SDKs acknowledge nothing, so the agent judges (`crates/guest/agent/src/commands/output_log.rs`). The host now resets the
agent's connections when it cuts them. Output and an exit code that were sent in the 2 s before a reset are sent again. So
is all of a stream beyond 32 KiB, which can wait in hosts for as long as the client does not read.

What is left: an SDK that disconnects, or loses its network, loses what of a stream's first 32 KiB was on its way. The agent
sees the same in that case as when the output has arrived. The guest's TCP acknowledgements do not help, since they come
from the host. To send everything again at each attachment would, but programs for E2B expect not to get again what they
had read before they disconnected. `testing/blackbox/known-bugs/W03-sdk-that-leaves-loses-output-on-its-way.py` shows it.

## Tests

- `linux::interruptions::the_advice_after_a_suspend_skips_and_repeats_nothing`
- `linux::interruptions::a_detached_command_keeps_its_output_and_a_gap_in_that_is_told`
- `linux::interruptions::a_client_that_acknowledges_nothing_is_sent_again_what_a_suspend_cut_off`
- `commands::output_log::tests`, in `roost-agent`

## Cost

An SDK that attaches again may get up to 1 MiB twice, and `--attach` after an `exec` that was killed 256 KiB or so.
Images must be made again.

## `--attach` hid the command's exit code

**Found by:** a tester of the fix for W3

The first fix made `--attach` exit with 1 if output had been dropped. So a detached command that wrote over 1 MiB
seemed to have failed, whatever it had done. That broke the promise that `roost exec` exits as its command does,
and the limit of 1 MiB is no fault. `--attach` now says at its start how much is missing, and passes the exit code
on. The cost is that a script which needs all of the output must give `--offset 0`, which fails if any is gone.
`linux::interruptions::a_detached_command_keeps_its_output_and_a_gap_in_that_is_told` checks both.
