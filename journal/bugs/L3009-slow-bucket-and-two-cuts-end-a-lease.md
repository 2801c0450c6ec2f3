# L3009. A host that loses a slow bucket and one peer loses its guests' memory

**State:** fixed

**Found by:** a separate test of the fix of L3060. `a353ee4d` has it too.

## Cause

No host relayed while its own writes took over 0.95 s (`Bucket::can_relay`). A watcher that hears the holder therefore ends no lease then. One that does not hear it takes it for
dead once it has outwaited its own slow writes (`Watch::has_outwaited`), so that a slow bucket does not keep a dead host's machines for ever.

## Fix

From format 8, a peer whose writes are late, but are answered within 3.5 s, says that it is slow where it used to decline. A holder asks the first such peer if nobody else is willing, and only
if its own last write has failed or has had no answer in that time. Its other calls then follow, and it hands its machines over as with any relay. The model has the rule `SlowPeersRelay`.

Two other ways were weighed, and not built. If slow peers relayed for anybody, a bucket that is slow for all would get each renewal twice. If the watcher asked the other witnesses first,
the lease would stand, but its holder could neither answer nor save for as long as the bucket stayed slow.

## Test

`a_host_that_loses_a_slow_bucket_and_a_witness_hands_its_machines_over_with_their_memory`

## Cost

A fleet that is held at format 7 keeps the bug.
