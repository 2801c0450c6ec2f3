# P3068. A call that a relay declined failed, though the bucket was only throttled

**State:** fixed

**Found by:** `a_stampede_costs_no_lease_and_holds_up_no_warm_wake`, when the fix of P3063 had shifted its schedules.

## How it showed

One of 1,000 machines was refused three times in a stampede.

## Cause

The bucket throttled all hosts. One had a few renewals turned away, and sent all its calls through a peer, which then had a renewal turned away too and declined them.
A takeover failed by that, came back to the limiter as a latecomer, and was shed.

## Fix

A call that is known to have had no effect by way of the relay is made directly.

## Test

That scenario failed without the fix, in its second schedule.

## Cost

If the host's own way hangs as well, such a call now waits for its timeout, where it failed at once.
