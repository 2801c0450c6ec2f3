# P58. After a stream of input was refused, the next call failed

**State:** fixed

**Found by:** a tester of the clients.

**Attacked:** yes

## How it showed

`stream_input` of E2B's Python SDK, for a command that had ended, was rightly refused. The next call, which had nothing to do with it, then
failed 15 to 28 times in 40, with "the sandbox could not be reached".

## Cause

The agent answered with the stream's body unread, and then closed the connection, though its answer had not said that it would. The host closed its client's
in turn. Either connection could have been given to another call by then.

## The first fix, which was replaced

The agent answered at once, and then read the rest of the body and dropped it. A tester found that E2B's Python SDK goes on sending after its call has failed,
until the connection closes. So a refused stream with an endless source never ended. It took half of the lines that were meant for the next command, and kept
the machine awake.

## Fix

Both connections are closed as they were at first, but the answers now say so. The agent puts `Connection: close` on a refusal of a stream of input. A host
cannot tell that from a success, since both have the status 200. So it puts the header on every answer to a stream of input in HTTP/1.

## Tests

`a_stream_of_input_that_is_refused_ends_its_connection_and_says_so` replaces the first fix's test, and fails with that fix.
`the_answer_to_a_stream_of_input_says_that_its_connection_ends` fails without the host's part. The scripts of both testers now hold.

## Cost

In HTTP/1, each stream of input uses up its client's connection. As before either fix, a host discards what a refused client sends for up to 5 s, so the SDK
can take from its source for that long. The agent's part takes a new image.
