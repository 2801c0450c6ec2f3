# L621. An outage killed a sandbox whose client kept putting its timeout off

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** lost/outage-kills-a-sandbox-that-is-kept-alive

## How it showed

A client extended a timeout of 15 s every second. The bucket was away for 35 s, and the sandbox was deleted as soon as it was back.

## Cause

A host with no live lease refuses a new timeout, but it still acted on the old one.

## Fix

A lease remembers its lapses, and an owner acts on a timeout only under a live lease. After a lapse the client gets back what that took of the time that was left, and 10 s more. A second claim, a volume that could not be claimed, a move and a failover count alike.

To keep the refused extension would not have been enough, since most are refused by other hosts than the owner. To stop the clock would have moved timeouts that are hours away.

## Test

`a_machine_that_is_kept_alive_outlives_any_outage_and_is_deleted_once_its_client_stops` and `an_outage_that_is_long_over_does_not_put_a_timeout_off`.

## Cost

A sandbox that nobody wants lives that much longer.
