# L1221. Repeats of packs filled a link during an outage, and cost a healthy host its lease

**State:** fixed

**Found by:** seed 194893550657377 of the simulator with `--large`, on `9a3e77ea`. It has not been shown on real processes.

## How it showed

For 7 s the bucket broke off every call. The host's lease was ended 14 s after that was over.

## Cause

Each pack was sent again about ten times a second. The link kept what it had been given, as a buffering proxy does, and the renewals waited behind all those copies.

## Fix

While the bucket answers no call, a large upload that was broken off keeps its room on the link until it would have timed out. Any answer ends that wait.

## Test

`a_host_does_not_fill_its_link_with_repeats_of_packs_that_are_broken_off`.

## Cost

After such an outage, uploads go on once another call has been answered, such as the next renewal. A tool that makes no other call can wait some seconds longer for its error.
