# W743. `cp` made read-only directories writable

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** wrong/cp-makes-read-only-directories-writable

## How it showed

A directory of mode 555 came out of a machine as 755.

## Cause

Each was given its owner's bits so that it could be filled, and kept them.

## Fix

They are taken away when the copy ends, whether or not it has succeeded.

## Test

`cp_follows_no_link_in_the_machine_that_was_not_named_and_keeps_directories_read_only`

## Cost

None.
