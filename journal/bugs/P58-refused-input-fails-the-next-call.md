# P58. After a stream of input was refused, the next call failed

**State:** fixed

**Found by:** a tester of the clients.

## How it showed

`stream_input` of E2B's Python SDK, for a command that had ended, was rightly refused. The next call, which had nothing to do with it, then
failed 15 to 28 times in 40, with "the sandbox could not be reached".

## Cause

The agent answered with the stream's body unread, and then closed the connection, though its answer had not said that it would. The host closed its client's
in turn. Either connection could have been given to another call by then.

## Fix

The agent still answers at once, and then reads the rest of the body and drops it.

## Tests

`a_stream_of_input_is_refused_at_once_and_its_connection_takes_the_next_call` failed without the fix. With the tester's script, none of 120 later calls failed.

## Cost

A client that goes on sending after the refusal keeps its connection until it stops. It takes a new image.
