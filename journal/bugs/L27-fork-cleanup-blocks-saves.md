# L27. On a throttling bucket, the commit that tidied up after a fork blocked every save of its machine

**State:** fixed

**Found by:** a tester of the core, on `6a99c521`.

**Attacked:** by reading

## How it showed

Other machines' volume writes used all of the bucket's 100 calls a second. A machine whose fork had been deleted got 502
for every flush, and had stopped answering after 63 s. After a power cut it had lost a write of 70 s before.

## Cause

The entry that closes or drops a share was written as `Background`, which got no turn while a request's call was queued. A
machine's entries are written in order, so all its later ones waited behind that one.

## Fix

`Background` has a share ([L26](L26-busy-volumes-starve-flushes.md)). That share is small and its queue may be long, so no
entry of a machine's log is background work any more. This one is written as `Waiting`. The listings that lead to it stay in
the background, since nothing waits behind them.

## Test

`a_flush_is_not_held_up_by_the_commit_that_tidies_up_after_a_fork` failed without the fix. The share alone is enough to
pass it, since few background calls queue there.

## Cost

Requests share their class with these entries, of which a host asks for one at a time.
