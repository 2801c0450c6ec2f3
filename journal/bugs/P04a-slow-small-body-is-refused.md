# P4a. A small body that took over 9 s was always refused

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

At 10 kB/s, a body of 120 kB got 503 at every try, and one of 140 kB passed.

## Cause

A body of up to 128 KiB is read whole before it is routed, so that it can be sent again. That counted against
the request's deadline.

## Fix

It is waited for for 2 s. Then what has come is sent on, and the rest is streamed like a large body.

## Tests

`odd_clients::a_small_body_may_take_longer_than_a_request_is_held`.

## Cost

A small body that takes over 2 s is not sent again once a guest has begun to read it. One that stops
altogether is cut off after 62 s, where it was after 9, and wakes its machine.
