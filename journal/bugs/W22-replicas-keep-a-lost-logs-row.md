# W22. Replicas kept the row of a lost log, and a token whose log was lost could not be revoked

**State:** partly fixed

**Found by:** a tester of the operator's tools.

## How it showed

The bucket of a running fleet lost a token's log and a machine's. Revoking the token got 404, and it still opened its machine on every
host. After the operator had deleted the intent records, a new machine of that name was listed with the lost one's settings, and
refused requests without a token though it was public.

## Cause

Of two rows, a replica keeps the one from further along the log. A new life in an empty log began at the first position, and so lost.
Nothing withdrew a row whose log was empty.

## Fix

- Revoking a token that has no log writes its tombstone, if the replica or the index shows that it was made. It stays revoked if its
  log is put back.
- Before a machine or a volume is born, tombstones are added until the log has passed the replica's row. Each is an ordinary claim.
- The reconciler withdraws a row that is ahead of its log, unless the machine has a live owner or an intent record still shows the
  loss. It writes nothing to the bucket, since a tombstone would destroy a log that was put back later.

## Tests

`a_token_whose_log_is_lost_can_be_revoked`, `what_is_made_in_place_of_a_lost_log_is_listed_as_it_is` and
`a_machine_that_the_bucket_has_no_trace_of_leaves_the_list` failed without the fix.

## Cost

Revoking a token that never existed takes one more listing. The first create after a loss takes one write for each generation that the
lost log had.

## What is left

`roost import` talks only to the bucket, so it cannot know how far the lost log had got. What it makes is missing from lists until the
replicas have forgotten the withdrawn row, which takes five minutes, and a public machine needs a token meanwhile. So does a log that
is put back after its row was withdrawn. A volume that is imported before its row is withdrawn is listed with the lost one's size. The
test is `testing/blackbox/known-bugs/W22-import-over-a-lost-log-is-listed-late.py`.

## A log that loses only its end

**Found by:** a tester of the fix for W22, on `a3ad8b9a`. It is open, and the fix caused it.

The bucket lost the last generations of a public machine's log, and its host died. The log still held the machine, but ended before its row, so
the row was withdrawn. The machine then ran and answered, but no host listed it, and a request with no token got 401. Its new rows come from
before the withdrawn one, so this lasts until the replicas have forgotten that, which took five minutes. Nothing is written to the bucket.

Before the fix the machine was listed, but with what the lost entries had said, until its log had got as far again. To withdraw only the rows of
empty logs would bring that back, for imports too. A takeover would have to move the log past the row, as a birth does, and that was not tried.
The test is `testing/blackbox/known-bugs/W22-log-that-loses-its-end-is-listed-late.py`.
