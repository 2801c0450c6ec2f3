# S3104. A made-up token was written to the audit log as another project's

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A stranger posted to `/execute` at a public port, with a revoked token or with one that had a project's name written into it. The audit log said that this project had run code.

## Cause

The line's caller was read from the token as it was sent, and whoever was let in to a public port counted as admitted.

## Fix

A line takes a `Verified`, which comes only from checking a token or a signature. A request that a public port alone lets in leaves no line.

## Tests

`a_token_that_is_no_good_at_a_public_machine_has_neither_its_owners_room_nor_an_audit_line`.
