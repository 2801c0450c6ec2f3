# L3280. A slow reader loses part of a command's output in a restart of a host

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A client read slowly from the machine's host, which got a SIGTERM. About 0.8 MB was missing from the middle of the output.

## Cause

After a move, `Follower::attach_again` attached under the client's `reader` at the offset that the host had reached. `Clients::arrive` took that as acknowledged, so the
agent dropped what was still in the host's socket.

## Fix

The agent no longer takes an attach for an acknowledgement while it waits for that reader. An acknowledgement from a reader that is away renews the wait, since a slow one may still be reading what its socket holds.

Running guests keep the old rule. So a host that does not acknowledge by itself attaches again at the oldest output that is kept, and skips what it has had.

## Test

`an_attach_frees_nothing_that_its_reader_has_yet_to_acknowledge`, `a_reader_whose_stream_has_broken_is_waited_for_while_it_acknowledges_what_was_on_its_way` and
`a_move_costs_readers_that_pause_no_output_and_a_command_no_part_of_its_result`.

## Cost

After a break, the guest sends up to 1 MiB again for each event stream.
