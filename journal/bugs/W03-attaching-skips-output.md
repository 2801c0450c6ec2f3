# W3. Attaching again skipped output, or found no command after `--detach`

**State:** limit

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Lines were missing between an `exec` that a suspend had ended and the `--attach` that it advised. A command that
ended just after `--detach` could not be attached to.

## Cause

The agent took output for delivered once it was in a socket.

## Fix

`exec` acknowledges what it has written, and its advice names its exact offset. `--detach` asks for no output. An
attachment that begins after output which nobody is known to have says so, in a line on standard error.

E2B's SDKs acknowledge nothing, so the agent judges (`crates/guest/agent/src/guessing`). The host now resets the
agent's connections when it cuts them. Output and an exit code that were sent in the 2 s before a reset are sent again. So
is all of a stream beyond 32 KiB, which can wait in hosts for as long as the client does not read.

The last three sections say what was done later for a client that loses its network, and what is left.

## Tests

- `linux::interruptions::the_advice_after_a_suspend_skips_and_repeats_nothing`
- `linux::interruptions::a_detached_command_keeps_its_output_and_a_gap_in_that_is_told`
- `linux::interruptions::a_client_that_acknowledges_nothing_is_sent_again_what_a_suspend_cut_off`
- `commands::output_log::guessing_tests`, in `roost-agent`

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

## A client that lost its network lost output, and a command's end

**Found by:** reading, when the first fix was made

Output was taken for received 2 s after the client's host had it, although the client's computer might not have. A command that ended
meanwhile could not be attached to.

The question of [W19](W19-crashed-entry-host-skips-output.md) now goes one hop further. The client's host confirms output only when the client's
TCP has acknowledged all that was written to it (`crates/server/listener/src/connection/guessing/watched_client.rs`), also when that host is the owner. The client's
response ends at once, and the agent's connection stays out of the pool until that end has been confirmed. A client that closes its socket with
something unread resets the connection, and that is a doubt too, so its last 2 s come again.

The tests are `linux::silent_clients::output_and_an_end_that_a_clients_network_lost_are_sent_again` and those in `connection::guessing::watched_client`.

The cost is that a command's request counts as in flight, and keeps its connection to the agent, for 50 ms or more after its end. While output flows, its
client's socket is looked at 20 times a second. A client whose acknowledgement takes over 0.7 s once may get again all that its stream has carried since.

## What is left, and why it cannot be fixed

An SDK that disconnects loses what of a stream's first 32 KiB had reached its computer, or a proxy, and had not been given to its program.
That is now [an assumption](../decisions/guessing-output.md).

Take two programs that are each sent two lines in one packet, and then disconnect and attach again. One has taken both lines from its SDK, and the other
only the first. Both SDKs have read the packet, so the same bytes have crossed the network at the same times, and E2B's `Connect` has no field for an offset.
The first program must not get the second line again, and the other must. No server can do both.

A reset tells a little more: that some of the stream was unread, but not how much. To send the whole stream again after every reset would lose nothing
in the script's case. It was not done, because it repeats all that a program has read whenever a keepalive was unread, or a proxy ends its connections
with resets. `roost exec` acknowledges what it has written, and loses nothing.

## A pause loses what a proxy held

**Found by:** reading, when [P17](P17-steady-output-comes-again.md) was fixed. That fix caused it for steady output.

A client behind a proxy loses its network, and its sandbox is paused or moved before the proxy notices. When it attaches again, it misses what the proxy took
from the host meanwhile, except for the last 2 s. A script showed it: 30 lines were missing
after about 8 s without a network. With no proxy nothing is.

It is the case above, with a pause in place of the disconnect. The script had a second client behind the same proxy, which keeps its network and reads every line. The
proxy reads and acknowledges both streams alike, so the hosts see the same for both. The first client must get those lines again, and the second must not.

So one can only choose which of the two gets a wrong answer. Before P17's fix it was the second: after every pause, with no fault at all, each client got up to 75 s of
steady output again. The first was not safe then either. It lost all output that a silence of 2 s had followed, and all that the proxy held once the proxy had closed the
connection. The longer margin was therefore not brought back. Nor was it brought back for requests that name a proxy in a header: that would give P17 back to every
client of such a load balancer, and a TCP proxy adds no header.

## A second look

Skipping is a choice over repeating, but one of the two must happen. [A PING behind each line](W56-disconnect-skips-output-on-its-way.md#a-ping-behind-each-piece) does not settle it:
with two lines close together, Python's SDK answered the second line's PING, and left without that line, in 58 tries of 400. Counting output beyond 32 KiB as read would only turn
those repeats into gaps. Nothing was changed.

## What holds

An SDK that has taken all that reached its computer, and disconnects, gets none of it again:
`a_client_that_disconnects_is_not_sent_again_what_its_computer_has_confirmed`. Where hosts are in doubt, [output comes twice](../../docs/reference/e2b.md#commands).

`roost exec` gives its offset, and gets each byte once:
`linux::silent_clients::output_that_a_client_left_unread_is_given_exactly_to_one_that_names_its_offset`.
