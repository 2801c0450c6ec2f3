# L660. A tunnel dropped what its client had sent, and closed as a success

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** lost/closed-tunnel-drops-what-was-sent

**Reproduction:** wrong/cut-tunnel-ends-as-a-success

**Reproduction:** wrong/close-after-half-close-breaks-a-tunnel

## How it showed

A slow server got 96,048 bytes and a reset. The host closed with 1000, and `roost proxy` exited with 0.

## Cause

The owner had one value for an upload that was whole, broken or stalled. The first host echoed a client's close at once, and ended the tunnel 2 s later.

## Fix

An upload ends as whole or as cut, and only the first gives 1000. A client's close is passed to the owner, which ends the tunnel once the guest's
kernel has acknowledged every byte. The echo waits for that. An older owner takes the close for the end of one direction, and the echo then waits for the guest's own end.

A separate test found that the first fix could not pass a close on once the client had ended its data, so that close hung for a minute. The request now stays open after its data.

## Test

`a_tunnel_ends_well_only_once_its_guest_has_taken_all_whichever_side_closes_first`

## Cost

A close takes as long as the guest does to read, up to a minute.
