# W9. A host without the bucket gave a status from its frozen replica

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host had lacked the bucket for 25 s, and so had been shut out of gossip. A status call with the
current epoch in `Roost-If-Epoch` got a final 409. One without it got 200, with an outdated
`Roost-Epoch`.

## Cause

When neither the owner nor the bucket answered, the replica's row stood in for both. That took a hint
for a fact.

## Fix

Such a call gets 503. A status now always comes from the owner or from the bucket.

## Tests

`a_host_that_can_ask_neither_the_owner_nor_the_bucket_names_no_epoch`, in `testing/sim`, got the old
epoch without the fix.

## Cost

In an outage of the bucket that outlasts the ride-out, a machine's status is refused, where it was
`unknown`. Lists still come from the replica.

## Attempts to break it

Made separately from the fix. The interface has `unknown` for an owner that cannot be asked, and
that is still the answer whenever the bucket can be. With neither, any 200 would name an epoch that
may be old, and a 503 is allowed for every call. `ride-out` is not affected: on real processes, with
the bucket stopped, statuses came from the owner at once through the ride-out. After it a status
waits 7 s for the bucket, as it did before.
