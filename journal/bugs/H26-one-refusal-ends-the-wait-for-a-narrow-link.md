# H26. One 503 from the bucket, on a link that had turned narrow, cost a host's guests their memory

**State:** fixed

**Found by:** a review of the fix for H1, on `821b80c3`.

**Attacked:** yes

## How it showed

A host's link dropped to 1 MiB/s in the middle of a large suspend, and the bucket answered one write of its lease with 503.
Its lease was ended, and another machine there booted elsewhere 8 s into the suspend. That breaks `back-only-on-crash`.

## Cause

Until the first pack lands, only the bytes in flight explain a late renewal ([H1](H01-narrow-bucket-never-saves.md)). A write that
failed at once set those to zero for the rest of the renewal, although its other writes did wait behind them. A connection that
timed out after 900 ms counted as such a failure too, and that is what a deep queue does to a repeat.

## Fix

The bytes count for as long as any write of the renewal has gone unanswered for 1 s (`crates/core/fence/src/lease/own.rs`). A host
whose writes all fail at once has none, so it is still replaced after its ride-out.

## Tests

`one_write_that_is_turned_away_does_not_end_the_wait_for_a_narrow_link` failed without the fix. On real processes the neighbour now
keeps its memory.

## Cost

If a host loses the bucket in a burst so that one write hangs and the rest fail, as when its packets are dropped, its machines are
taken after about 11 s. That is H1's known delay for a silent bucket.
