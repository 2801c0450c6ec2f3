# L49. A guest whose sync waited for reads of the bucket counted as hung, and a reboot dropped its files

**State:** fixed

**Found by:** a tester of the core.

**Attacked:** yes

## How it showed

A host had a cache of 2 MiB, and reads of the bucket took 100 ms. A new machine wrote a file and was rebooted. Its sync waited for over a hundred reads in a row, the reboot got 200
after 5 to 6 s, and the file was gone. That broke `linux-reboot`. It did not show with a cache of a usual size.

## Cause

A guest was excused only the time in which a read was stuck. While the bucket answered one read after another, all the time counted towards the guest's 5 s.

## Fix

For a reboot, a restore, a delete and the resume of a guest that owes a sync, any time in which the guest waits for a read is excused. A hung guest may read for ever, so that lasts only
for the minute that [L8](L08-saves-lack-files.md) gives a stalled sync, over all the attempts.

## Test

The unit test `a_guest_that_waits_for_one_read_after_another_is_not_hung_while_that_is_excused` has both the old rule and the new. The real guest lost its file without the fix, and kept it in 2 runs of 2 with it.

## Cost

Those calls may get 503 for a minute from a hung guest that keeps reading from the bucket. A sync that needs over a minute of reads still counts as hung, as L8's known issue says.
