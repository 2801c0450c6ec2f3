# W10b. A host listed a volume with a deleted machine, just after it had attached it to another

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A machine was deleted behind a partition. A host on the other side attached its volume to a new
machine, and went on listing the volume with the old one.

## Cause

A list takes a volume's machine from the machines' rows. The host had two that named the volume, and
took the one that sorted last. It also showed the old machine after it had deleted the new one, or had
made the volume again. And it left out a volume that it had attached but never heard of.

## Fix

After a host has made or attached a volume, it reads from the bucket any other machine that its replica
shows with that volume, and the volume itself if the replica lacks it. If a list still finds two
machines for one volume, it asks the bucket, and gets 503 if it cannot.

## Tests

The three tests named `lists::a_host_lists_a_volume_…`, in the simulator, failed without the fix.

## Cost

The replica keeps an index of attached volumes, which we estimate at 130 bytes for each. A list of volumes
no longer goes through every machine. Nothing more is read from the bucket unless the replica lags.
