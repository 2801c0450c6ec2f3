# W40. A command whose end was still in a buffer was "not found"

**State:** fixed

**Found by:** a tester of the clients, on `821b80c3`.

**Attacked:** yes

## How it showed

A command wrote 3.6 MB and exited, while its client was not reading. After a pause or a drain, that client got 3.3 MB and an error, and
`commands.connect(pid)` said that there was no such command. The rest of the output and the exit code were lost, though the agent held them.

## Cause

The agent took an end for heard once it had been sent 2 s before any reset, however much output lay unread ahead of it. It hides such a
command from a client that attaches with no offset, as E2B does, and forgot it first when it needed room.

## Fix

An end counts as heard only if its whole stream fits in the 32 KiB that a client has room for. That was the rule for output already.
One of the last 16 commands to end is now forgotten only if its end counts as heard. They are ordered by their ends, and not by their starts.

## Tests

`an_end_that_was_sent_behind_much_output_is_sent_again` and `the_commands_whose_ends_are_likeliest_to_be_wanted_are_kept` failed without the fix.

## Cost

Attaching to an ended command whose stream carried over 32 KiB gives output again, even if the first client read it all.
Images must be made again.

## Ordinary commands pushed out a result that nobody was sent

**Found by:** a tester of the fix

After 20 commands of 40 kB each, all read to their ends, an earlier background command was not found. The fix had brought that. The last 16 ends that were never sent
are now kept whatever else is, so up to 32 ended commands may be. `the_commands_whose_ends_are_likeliest_to_be_wanted_are_kept` has that case, and expects one more
command to be kept wherever the two kinds meet.
