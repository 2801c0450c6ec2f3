# P2141. A whole gRPC answer could break if its server closed straight after it

**State:** fixed

**Found by:** reading, while tracing a failure of `every_stream_that_is_not_cut_arrives_whole`. That failure had another cause, which is below.

## How it showed

In a unit test, a server wrote a whole answer and closed. The call ended with `UNAVAILABLE`.

## Cause

The host acknowledges frames as it reads them. That write fails once the guest has closed, and h2 ends a connection at its first failed write, whatever is still to be read.

## Fix

Such writes are discarded, as in HTTP/1.1. The reader finds a real break after the bytes that came before it.

## Tests

`an_answer_is_whole_though_its_server_has_closed_before_it_is_read`, `an_answer_breaks_if_its_server_has_closed_before_its_end`

## Cost

None.

## The test's own fault

The table's gRPC server closed its socket straight after its trailers, with the host's window update unread. Linux then resets the connection and drops whatever it has not sent,
and Nagle's algorithm sometimes still held the trailers. So they never left the guest, and Roost rightly reported a break.

That was 1 of 4 runs on three busy cores. In a table of 40 such calls, the one that broke had 21 bytes unsent at its close, and the 39 others had none.
The table's servers of HTTP/2 now wait until their kernel has sent the answer. They still close with input unread, and the table's rule is the same.
After that change alone, 160 of 160 such calls were whole, and the test passed 12 of 12 times on the same cores.
