# P17. After a pause, all of a steady command's output came again

**State:** fixed

**Found by:** a tester of the clients.

## How it showed

A command wrote 10 words a second. After a pause of its sandbox, an SDK that attached again got all 110 words that it had read.

## Cause

The agent took a silent client's output for received only once the command had written nothing for 2 s.

## Fix

It now also does so for each piece that was sent 2 s before the stream was cut.

The first fix allowed 75 s, because a host took a minute to notice that its client had lost its network, and a shorter margin would have
turned the repeat into a silent loss. Now the client's host confirms output only when the client's TCP has acknowledged it, and the agent hears
of a doubt within the 2 s. [W3](W03-attaching-skips-output.md) describes that. The owner also sends a doubt if it holds a piece for 0.75 s
while it waits for its lease. That has no test.

A client that attaches again while its first stream has not been cut at all still gets up to 75 s again. Behind a proxy, the acknowledgements
are the proxy's, and that client may have been without its network for so long.

## Tests

Both are in `roost-agent`.

- `steady_output_comes_again_only_from_just_before_a_reset`
- `steady_output_comes_again_for_as_long_as_its_loss_could_have_gone_unnoticed`

## Cost

The agent keeps up to 512 times and offsets for each command. Images must be made again, after the hosts have been upgraded.

If a client behind a proxy loses its network, and its sandbox is paused or moved before the proxy notices, it no longer gets again the steady output
between the two. That is within what is left of W3. So is a client of a host of an earlier build.
