# L35. After a reboot had been refused for want of CPU, the next one dropped a healthy guest's files

**State:** fixed

**Found by:** a tester of the fix for L8, on `9576bf3d`.

**Attacked:** yes

## How it showed

A guest shared its core with 300 busy processes, and its reboot got 503. The load ended, and the guest computed for 4 s and wrote 300 files.
The load returned, and the first try at another reboot went ahead. None of the files was left. Without the first reboot, that try got 503 and
all were kept. That breaks `linux-reboot`, well within the minute that [L8](L08-saves-lack-files.md) allows a starved guest.

## Cause

`Starvation` counts what the guest has had of a core since the first attempt, for as long as attempts are under a minute apart. It is cleared
only if a sync ends while the owner is waiting for it, and the sync of a refused reboot ends unseen. So the guest's ordinary work between two
reboots counts as time in which it failed to sync, and the second finds it hung after 5 s.

## Fix

The owner goes on waiting for a sync that it has given up, and the count begins again if that sync has ended before the next attempt.

## Test

`a_refused_reboot_does_not_use_up_the_wait_of_the_next` failed without the fix. The reproduction on real processes holds.

## Cost

The minute for which reboots may be refused also begins again, since the guest has shown that it is not hung. So a host that stays so short of
CPU that every sync outlasts a call can refuse reboots for longer, if the caller leaves time between them for each sync to end.
