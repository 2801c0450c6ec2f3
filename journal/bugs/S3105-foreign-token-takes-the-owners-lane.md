# S3105. Another project's token shut a public machine's owner out

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

140 long polls with another project's token took the 128 places that are kept for the machine's own tokens, and its owner got 503. By reading, the token of an earlier
machine of the name could do the same.

## Cause

The lane went by whether a request had a token, and not by whether that was good for this machine.

## Fix

Every limit on a machine's requests takes a `Standing`. The owner gets that from the permit, and the other hosts from their replica, which now compares the life too.
A row has no life if its machine is neither a project's nor a sandbox. For such a machine an earlier token counts as a holder's among the 4,096 requests in flight at
the other hosts, though not at its owner.

## Tests

`a_token_that_is_no_good_at_a_public_machine_has_neither_its_owners_room_nor_an_audit_line` and
`the_token_of_an_earlier_machine_of_the_name_has_only_a_strangers_room`.
