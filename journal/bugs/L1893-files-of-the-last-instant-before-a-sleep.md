# L1893. A file from the last instant before a sleep could be lost soon after the wake

**State:** fixed

**Found by:** a separate test of the fix for [L1062](L1062-unsynced-files-can-be-older.md).

## How it shows

An emulated guest with a volume wrote about 80 small files a second in the background, and was suspended. It was woken 65 s later, listed 493 files, and wrote to its volume. Its host was then
killed, and the machine booted with 489. The other four were written between the start of the sleep's sync and the stop.

## Cause

The sleeping disk was dated by the next wake, as if the guest's cache had been empty. Those files were in the saved memory alone, and the write to the volume voided that.
By the wall clock they were over a minute older than the last answer, which broke `disk-minute`. A reboot of the sleeping machine dropped them too.

## Fix

A parked guest now says whether any program has run since its last sync began. If one has, the guest syncs again, and in the end with its commands frozen.
Only a disk whose guest has said so is dated by the wake. Any other guest, such as one with an older init, syncs before its first answer.
[The decision](../decisions/recovery-point.md#an-empty-cache) has the options.

## Test

`a_file_from_the_last_instant_before_a_sleep_is_saved_before_an_answer_of_an_hour_later` is for the host, and
`a_sleeping_disk_has_what_a_program_wrote_until_its_last_moment` for init.
