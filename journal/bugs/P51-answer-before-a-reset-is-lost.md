# P51. An answer that was followed by a reset did not reach the guest

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

**Attacked:** yes

## How it showed

A server answered without reading all of a request, and closed. A client on the host read the answer 50 times of 50, and one in a guest 3 and 18 times.

## Cause

At any error of the far end the host reset the guest's connection at once, and dropped what it had queued or had yet to read.

## Fix

The host reads what the far end had sent, waits until the guest has taken it, and only then resets the connection. A reset that a write has met
is not taken for an orderly end by the next read ([W4](W04-cut-stream-looks-complete.md)). A refusal by the gate still resets at once.

## Tests

`what_came_before_a_reset_reaches_the_guest_and_does_not_end_in_good_order` failed without the fix.

## Cost

A guest that has no room for the answer hears of the reset up to 10 s later, and loses what it has not taken by then.
