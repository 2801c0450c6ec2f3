# H4. Two refused suspends left a running Linux machine unreachable

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

The bucket held a volume's writes, and two suspends were refused. Afterwards the guest ran, and every
request for it got 503 for good.

## Cause

A sleep hung up on the guest before it had the lock on its pauses. Only a resume opens the network again,
and only the holder of that lock makes one. The second suspend never got the lock, which the first one's
resume still had.

## Fix

A sleep takes the lock first, and every way out after the hang-up resumes the guest. Drains and idle sleeps
share that code. Since [L8](L08-saves-lack-files.md), a suspend that waits for the volume is also refused
before it has touched the network at all.

## Tests

`syncing::a_guest_takes_connections_again_after_any_number_of_refused_suspends`, in the simulator. Without
the fix the guest was still hung up on a minute later. The reproduction on real processes holds.

## Cost

None.

## Attempts to break it

Separately from the fix, every way out after the hang-up was read: a second sync that is refused or preempted, and a
capture that is late, preempted or too large. Each resumes the guest while it holds the lock. Nothing was found.
