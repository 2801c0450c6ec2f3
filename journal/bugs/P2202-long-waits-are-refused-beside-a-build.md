# P2202. A server that waited for seconds had requests refused while its guest was busy and short of a core

**State:** fixed

**Found by:** a separate test of the guests' limit, before any release had it.

## How it showed

An emulated guest had half a core, and a loop in the background. Its server slept 12 s for each request, and got four a second. Of 160 requests, 74 got 503.
The build before the limit served them all.

## Cause

Each answer accounted for 250 ms of CPU. So once the answers began, they hid the loop, and no more requests were exempted. The limit could not grow either, since a guest
that is short of a core is held to 1 s of waiting.

## Fix

An answer earns no credit, and is left out of the server's latency, if the guest was twice found busy with other work while it had that request.
With three such findings, one of the cases below that two mend still had refusals.

## Tests

`long_waits_beside_a_build_are_all_served_in_a_guest_that_is_short_of_a_core`. The limit has since been [designed again](../decisions/adaptive-concurrency.md).

## Cost

In the unit tests' guest, 48 mixes of waits, rates and shares of a core were tried. Those with refusals fell from 20 to 8, which are [P2203](P2203-short-waits-are-refused-beside-a-build.md).

A server that really works, is overloaded, and once stalls for 0.7 s of CPU or more can now keep all 128 requests for as long as the overload lasts, as it did before the limit.
That happened in 4 of 8 such cases with a part of a core, and in none before. With a whole core it happened in all, with or without the fix.
