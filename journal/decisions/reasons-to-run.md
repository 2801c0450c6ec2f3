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

Only a write can tell that machine from one that is still suspended, and `warm-wake` promised that there is none.

| option | outcome |
| --- | --- |
| wake every machine with no idle timeout after a crash | it would undo suspends |
| write the mark while the guest starts | no wait, but each start that fails or is refused needs a second write to take it back |
| write it at once, and do not wait | the window is shorter, and still there |
| **wait for it, if the guest is Linux and is never idle** | chosen. The write was made anyway, 1 to 4 s later. A boot and a call to `wake` waited already |

A machine with an idle timeout pays nothing. Nor does a probe, which has no work to lose.
