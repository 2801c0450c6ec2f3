# L1062. A crash can lose an unsynced file that is over a minute old

**State:** open

**Found by:** a separate review of the limits in the documents.

## What was fixed

Slow write-back alone was enough, as when root had set it so. The host now has each running Linux guest sync every 20 s, and waits for none of those syncs.
`a_guest_that_is_slow_to_write_its_cache_back_has_its_files_saved_within_the_minute` failed without that. A guest with `sleep_while_waiting` is left out, since a sync could pass for work and keep it awake.

## Known issue

A file that nobody has synced can be over 60 s older than the machine's last answer, and still be lost in a crash, in three cases.

- The guest takes over 10 s to write its cache back, and its syncs or its flushes are late too, or it has `sleep_while_waiting`: `known_bug_a_guest_that_neither_syncs_nor_writes_back_answers_with_older_files_unsaved`.
- `--ride-out-s` is above 43 and the outage is long, which adds up to 10 s: `known_bug_a_file_gets_over_a_minute_old_in_the_longest_outage_that_is_ridden_out`.
- The guest was resumed unsynced, and a write to its volume voids that memory before the next flush. This was found by reading, and has no test.

## Why it stays

A host cannot see a guest's cache. The exact remedy is to sync before every flush and to stop answering by that. [It was weighed](../decisions/cached-files.md) and not built, because a hung init would then stop the answers of a machine that serves well.

An outage of 47 s and the guest's 10 s leave 1 s of the 58 for a flush to fall due and land. So either `ride-out` or `disk-minute` has to give way there. [L1061](L1061-long-outage-lets-files-get-old.md) fixed the ride-outs that leave more.
