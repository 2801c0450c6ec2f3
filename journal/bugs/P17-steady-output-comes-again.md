# P17. After a pause, all of a steady command's output came again

**State:** partly fixed

**Found by:** a tester of the clients.

## How it showed

A command wrote 10 words a second. After a pause of its sandbox, an SDK that attached again got all 110 words that it had read.

## Cause

The agent took a silent client's output for received only once the command had written nothing for 2 s.

## Fix

It now also does so for each piece that was sent 75 s before the stream was cut.

What is left: the output of those 75 s comes again, where the guide allowed 2 s. A margin of 2 s would turn this repeat into
a silent loss. A host takes a minute to notice that its client has lost its network, and a client that comes back within that
minute now gets all that it missed. A full fix needs the client's host to tell the agent what the client's TCP has acknowledged.
That has not been tried. [W19](W19-crashed-entry-host-skips-output.md) has the way from that host to the agent.

## Tests

Both are in `roost-agent`.

- `steady_output_comes_again_for_as_long_as_its_loss_could_have_gone_unnoticed`
- `known_bug_steady_output_comes_again_only_from_just_before_a_reset`

## Cost

The agent keeps up to 512 times and offsets for each command. Images must be made again.
