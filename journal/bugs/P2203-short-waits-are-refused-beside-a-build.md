# P2203. A server with many short waits has requests refused while its guest is busy with other work

**State:** fixed

**Found by:** a separate test of the guests' limit, in virtual time. The limit brought this.

## How it showed

A guest has a whole core and a build in the background. Its server has answered some quick requests, and then gets 40 a second that each wait 0.4 s. A third are refused.
With a quarter of a core, so are a third of four a second that wait 3 s.

## Cause

The limit found other work only after about 0.5 s of CPU with few answers, and these answers came sooner. By its CPU, its rate and its latency, such a server looks just like one that computes.

## Fix

[The guests' limit](../decisions/adaptive-concurrency.md) now finds other work by what the guest does while the server has no requests. The server then gets one more for each answer that is no slower than it was with four.

## Tests

`many_short_waits_beside_a_build_are_all_served`

## Cost

A server with a backlog runs dry about once a second.
