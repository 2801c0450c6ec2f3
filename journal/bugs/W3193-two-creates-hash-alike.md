# W3193. Two different creates could be taken for repeats

**State:** fixed

**Found by:** a separate reading of `a353ee4d`.

## How it showed

With one key and one name, a create with `env` got 201 and the machine that a create with the same pairs as `labels` had made. So did `sleep_while_waiting: false` after `wake_every_s: 0`.

## Cause

A request's hash has no names of fields, and leaves out the optional ones that are absent.

## Fix

The birth records which of those the request had, and a call with others gets 409. The hash stays, or a repeat across the upgrade would make a second machine.

## Test

`a_create_is_no_repeat_of_one_that_had_the_same_value_in_another_field`

## Cost

One byte in the record. Such a call gets 409 even if it leaves its name to be generated.
