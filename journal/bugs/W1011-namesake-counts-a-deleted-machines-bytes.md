# W1011. A machine counted for the bytes of a deleted one of its name

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/namesake-is-charged-a-deleted-machines-bytes

## How it showed

An empty machine counted for 30 MiB, and creates got 429 for 16 s.

## Cause

An entry was matched to a row by its name alone.

## Fix

The row of a project's machine says in which epoch its life began. An entry of an earlier epoch is not its.

## Test

`a_machine_counts_at_once_and_for_nothing_of_an_earlier_one_of_its_name`

## Cost

The row of a project's machine has one more field if its name has been used before.
