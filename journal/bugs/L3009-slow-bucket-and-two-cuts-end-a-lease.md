# L3009. A host that loses a slow bucket and one peer loses its guests' memory

**State:** open

**Found by:** a separate test of the fix of L3060. `a353ee4d` has it too.

## Cause

No host relays while its own writes take over 0.95 s (`Bucket::can_relay`). A watcher that hears the holder therefore ends no lease then. One that does not hear it takes it for
dead once it has outwaited its own slow writes (`Watch::has_outwaited`), so that a slow bucket does not keep a dead host's machines for ever.

## What was tried

No fix has been tried yet. Slow hosts could relay, or the watcher could first ask the other witnesses whether they hear the holder. Either changes the model.
The test shows it only if the peer that is lost is one of the witnesses, and so needs its three tries.

## Known issue

If the bucket takes over a second for each write, and a host loses both its way to the bucket and one of its peers, its lease is ended and its running machines go back to saved state.
`testing/blackbox/known-bugs/run L3009` shows it.
