# P2201. One client that hung up starved a guest's steady clients

**State:** fixed

**Found by:** a separate test of the guests' limit, before any release had it.

## How it showed

A hundred clients each sent one request after another to an emulated guest, and all got 200. Then one more client reset its connection while it waited.
In that run 257 of 870 requests got 503.

## Cause

A client that gave up turned the queue to newest first until it was empty. Under steady clients it never is, so the newest few took every turn.

## Fix

The order is turned for as long as that client had waited, and for a second at most. Under a real overload, clients keep giving up, and so keep it turned.

## Tests

`one_client_that_gives_up_starves_nobody_in_a_queue_that_is_never_empty`

## Cost

None is known. Clients that keep giving up still put patient ones last.
