# P590. A relay that had been stopped created a lease which its peer had given up

**State:** fixed

**Found by:** seed 102430118266181 of the simulator, on `4f9b157d`.

## How it showed

A lease of a healthy host was ended, against `no-false-takeover`. No machine had been claimed under it.

## Cause

The host had asked a peer to create that lease, and the peer was then stopped for 11 s. The host took another. A relayed call had a deadline of two minutes, which
the peer did not look at, so it made the call when it ran again.

## Fix

The creation of a lease has a deadline of one term, and a peer sends nothing after a call's deadline.

## Test

`a_relay_that_was_stopped_does_not_create_a_lease_that_its_peer_has_given_up` failed without the fix.

## Cost

None.
