# P3067. A host whose lease had ended could not take another through a peer

**State:** fixed

**Found by:** reading `a353ee4d`, in a separate test of it.

## How it showed

In the simulator, a host was cut off until its lease had ended. It then reached its peer again but not the bucket, and never took a new lease. So it could not claim its guests again.

## Cause

There were two. Only renewals keep a relay in use, and a host without a lease makes none, so its calls went its own way again.

And an ended lease names its holder's last wakes, and so may not fit a datagram. A peer declined every read of such a lease. The test was written for this cause, and showed the other.

## Fix

While it takes a new lease, a host whose own way is late makes a small read through a peer twice a second. A read that no peer answers by datagram is made over the connection to the relay.

## Test

`a_host_whose_lease_was_ended_takes_another_through_a_peer_and_keeps_its_guests`. Its first version failed without the fix, by the first cause. The second cause was not seen to fail alone.

## Cost

Two reads a second, while a host has neither a lease nor the bucket.
