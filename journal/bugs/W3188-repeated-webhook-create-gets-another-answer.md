# W3188. A repeated create of a webhook got its later settings

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A webhook was changed between its create and the repeat, whose answer had the new URL and types.

## Cause

The repeat was given the stored webhook.

## Fix

It is answered from its own request and the stored secret. The request's hash leaves out `enabled`, so that is stored, and a call with the other value gets 409.

## Test

`a_repeated_create_of_a_webhook_gets_its_first_answer_after_a_change`

## Cost

One field in the record.
