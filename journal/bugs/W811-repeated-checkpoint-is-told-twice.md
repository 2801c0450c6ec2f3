# W811. A repeated checkpoint gave two events

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/repeated-checkpoint-is-told-twice

## How it showed

A checkpoint was repeated with its `Idempotency-Key` while it was being uploaded. One was made, and two were told of.

## Cause

The event followed from the request, and the repeat's entry was written because it had pages.

## Fix

`Edit::event` compares the record before and after. It does so for updates too.

## Test

`a_checkpoint_that_is_repeated_while_it_is_uploaded_is_told_once`

## Cost

None.
