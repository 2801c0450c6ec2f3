# P3027. Changes whose callers had given up kept a moving machine unserved for a minute

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

After 12 s of 100 updates a second, a SIGTERM had that machine's requests refused for about 53 s.

## Cause

Each change was an entry of its own, and up to 1,024 could wait. A move ended the guest first, and then waited for them all.

## Fix

Updates, services and timeouts that wait in a row share an entry. If over 8 commits of any kind are waiting, a move lets its guest serve until they have landed. [The decision](../decisions/accepted-changes.md) has more.

## Test

`changes_that_come_faster_than_the_bucket_takes_entries_are_all_made_in_order` and `a_guest_answers_while_its_move_waits_for_a_long_queue_of_commits`.
