# P3258. An endless answer blocks every move that the operator asks for

**State:** open

**Found by:** a separate test of `a353ee4d`.

## How it shows

While one client follows a guest's server-sent events, every `POST …/move` gets 502. A long upload or download does the same.

## Cause

A move waits for the requests in the guest, and `waited_for_requests` lets that time run out only while the whole host is being vacated. That is right for the balancer.
The owner cannot tell the operator's move from the balancer's, and a move's call lasts 9 s where a stream is given 15 s. So a fix needs a new message, and a move that outlasts its call. None was tried.

## Known issue

`POST …/move` gets 502 for as long as its machine has a long request or an endless answer, such as server-sent events. End that request, or drain the host, which cuts it off.
`known_bug_an_endless_stream_blocks_every_move` shows it.
