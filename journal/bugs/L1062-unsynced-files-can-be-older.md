# L1062. A crash could lose an unsynced file that was over a minute old

**State:** fixed

**Attacked:** yes

It was tried by crashes of a guest after a failover, which found [L1890](L1890-guest-crash-after-a-resume-loses-synced-writes.md), and by outages at each phase of a flush.

**Found by:** a separate review of the limits in the documents.

## How it showed

A file that nobody had synced could be over 60 s older than the machine's last answer, and still be lost in a crash, in three cases.

1. The guest took over 10 s to write its cache back, and its syncs were late too, or it had `sleep_while_waiting`.
2. `--ride-out-s` was above 43, and the outage was long.
3. The guest was resumed unsynced, and a write to its volume voided that memory before the next flush. With emulated guests and default
   settings, a separate test lost 20 to 29 of about 330 files that had just been listed.

## Cause

A host cannot see a guest's cache, and assumed that a file leaves it within 10 s. It counted a resumed cache from the resume.

## Fix

A machine has [one recovery point](../decisions/recovery-point.md), which only a finished sync or a capture moves on, once it is committed.

## Tests

In `cached_files`: `a_guest_that_can_neither_sync_nor_be_captured_stops_answering_within_the_minute`, `no_file_gets_a_minute_old_in_the_longest_outage_that_is_ridden_out`
and `files_that_a_crash_has_left_in_memory_are_safe_by_the_next_answer_and_so_are_the_processes`. The simulator's oracle now judges files too, in every run whose guests have a cache.

## Cost

A guest whose init has hung stops answering within 58 s, though its server may be well. After a crash, the first answer of a resumed machine that has a volume waits for a sync and a flush.
