# W1127. A stream that was resumed after a restart of all hosts brought no gap

**State:** fixed

**Found by:** a separate test of the fix of W956.

**Reproduction:** wrong/resumed-stream-hides-a-restart

## How it showed

After all hosts were restarted, or the only one was killed, a resumed stream missed their events and did not say so.

## Cause

A host learnt of absences only from gossip's members and from living peers. It never met the holders of leases that had ended before it started.

## Fix

It also notes the holder of each lease that it finds in the bucket.

## Test

`a_resumed_stream_is_told_of_hosts_that_no_other_has_outlived`

## Cost

With no peer to ask, an absence is dated to when the lease was found. So a stream that is asked for from a time within an outage brings a gap too.
