# H26. One 503 from the bucket, on a link that had turned narrow, cost a host's guests their memory

**State:** fixed

**Found by:** a review of the fix for H1, on `821b80c3`.

## How it showed

A host's link dropped to 1 MiB/s in the middle of a large suspend, and the bucket answered one write of its lease with 503.
Its lease was ended, and another machine there booted elsewhere 8 s into the suspend. That breaks `back-only-on-crash`.

## Cause

Until the first pack lands, only the bytes in flight explain a late renewal ([H1](H01-narrow-bucket-never-saves.md)). A write that
failed at once set those to zero for the rest of the renewal, although its other writes did wait behind them. A connection that
timed out after 900 ms counted as such a failure too, and that is what a deep queue does to a repeat.

## Fix

The bytes first counted for as long as any write of the renewal had gone unanswered for 1 s. That has gone with the rest of the wait for a
narrow link: a renewal that is late or refused now [goes through a peer](../decisions/relaying.md).

## Test

`a_host_whose_writes_hang_keeps_its_lease_though_some_are_turned_away`.
