# P32. In HTTP/2 a steady but slow download was cut after 95 s

**State:** fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

## How it showed

With no fault, `curl --limit-rate 100k` lost its download, and every other stream of its connection. JavaScript's SDK lost its command while its program was busy for 110 s. That broke `streams`.

## Cause

A connection that had sent nothing for 75 s was sent a PING, and had 20 s to answer. The PING waited behind megabytes that the client had yet to read.

## Fix

No such PING is sent. TCP notices a client that has vanished, as in HTTP/1. A connection that has been told to go away is closed once it has had no stream for 75 s, whether or not it answers.

## Tests

`a_client_that_answers_no_ping_keeps_its_stream_but_not_an_idle_connection`, in `roost-host`, failed without the fix.

## Cost

A client that is frozen with its window shut keeps its stream, and its machine awake, even if it has no token. One that answered PINGs always could.
