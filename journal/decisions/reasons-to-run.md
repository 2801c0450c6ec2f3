# Reasons to run

## The problem

An idle sleep, a move's capture, the release and a guest's crash each decided for themselves whether a machine had to run. Alarms were known
only to the first, and a guest's crash knew no reason at all. That gave [P825](../bugs/P825-crashed-guest-that-must-run-is-left-asleep.md),
[P828](../bugs/P828-drain-cuts-a-scheduled-wake-short.md) and [P837](../bugs/P837-waiting-guest-past-the-bound-pauses-without-end.md).
Now all ask `Owner::reason_to_run`. The options below were argued, and only the chosen ones were built.

## An alarm that a move cuts short

The mark alone would wake the machine once, but its next owner would not know why, and a second move would leave it asleep. So the alarm
stays owed too, and rings again there. No new field is stored.

## A guest that crashes

It is woken after a second, and the pause doubles up to a minute while crashes follow each other. A guest could then have passed its
project's cap by rebooting, since each start counted as a request. So the time of the last request passes from one guest to the next.

## A host that crashes just after a request's wake

The bucket cannot tell that machine from one that is still suspended, and `warm-wake` promises that the wake does not call it.

| option | outcome |
| --- | --- |
| wake every machine with no idle timeout after a crash, or record that at the sleep | it would undo suspends |
| write the mark while the guest starts | no wait, but it is a call of the bucket, and each start that fails needs a second one |
| write it at once, and do not wait | that is a call too, and the window is only shorter |
| wait for it, if the guest is Linux and is never idle | built, and taken out: it broke `warm-wake` ([P1270](../bugs/P1270-warm-wake-waited-for-the-bucket.md)) |
| **tell those who may end the lease, who write it into that end** | chosen |

The crash monitor's socket has the wake before the request is let in, so a crash of the process never forgets it. The witnesses are called
at the same moment, for the loss of a whole computer. The request waits for their answers, since the simulator otherwise lost calls with their host. Every rescuer reads the lease's end anyway.

A wake names the last entry that was built, and is void once there is a later one. That carries the mark, unless it is a later sleep. So no message has to take a wake back.

A wake is still forgotten if nobody who heard of it ends the lease, as when a lone host loses power. Nothing outside that computer has then
changed, so no design that keeps `warm-wake` could know. A machine with an idle timeout pays nothing. Nor does a probe, which has no work to lose.
