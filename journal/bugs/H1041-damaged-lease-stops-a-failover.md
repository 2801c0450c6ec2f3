# H1041. A dead host's damaged lease stopped its failover for ever

**State:** fixed

**Found by:** a review of the documents' limits.

## How it showed

No host took over the machines of a dead host whose lease could not be read. No damaged machine could be deleted either, until an operator had deleted that lease.

## Cause

A watcher needs the lease's ride-out and witnesses to know when it may end it, and had neither.

## Fix

It assumes the worst that the lease can have said: the longest ride-out, and no witnesses. A holder answers for no longer than that after its last write, and the ending is
conditional on the damaged version. That is the observer's rule with a longer wait, so the model is unchanged. A crash monitor ends such a lease at once.
A sound lease of a later build is left alone.

## Test

`a_dead_hosts_damaged_lease_is_ended_by_its_crash_monitor_or_after_the_longest_ride_out`.

## Cost

Such a failover takes about a minute, in which its observers read the lease twice a second.
