# P26. A flipped bit in a closing mark stopped all forks of a machine, and nothing said why

**State:** fixed

**Found by:** a tester of the operator's tools, on `821b80c3`.

**Attacked:** yes

## How it showed

Every fork took 8 s and got 503 `unavailable`. `roost fsck` found nothing, and no host warned.

## Cause

The mark named a position that the log had not reached. Hosts believed any mark that parsed, and `roost fsck` read none.

## Fix

A mark is written only after the record that it names, so one past the end of its log is damage. The fork gets 503 `damaged`, the host's log names the mark, and
`roost fsck` says to delete it.

## Tests

`a_closing_mark_past_the_end_of_its_log_is_reported_until_it_is_deleted` failed without the fix.

## Cost

`roost fsck` makes up to one more read for each machine, and reads the end of its log again if it has a mark. A mark that a flipped bit has lowered is not found. It
is no worse than a mark that is missing.
