# W3186. A repeated fork changed its `memory_kept`

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A fork's first host left, and the other was full. The repeat said `memory_kept: false`, where the first answer had said true.

## Cause

Each repeat worked the field out again, from the hosts of that moment.

## Fix

The fork's first owner works it out once and stores it in the birth, and every answer is read from there. The field is ignorable, so it is the same before and after the format rises.

## Test

`a_repeated_fork_says_that_its_memory_was_kept_though_no_host_could_resume_it_now`

## Cost

A few bytes in a fork's record. For a fork that a host of format 7 made, the field is still worked out, though from the kinds of the hosts alone.
