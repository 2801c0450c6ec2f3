# W3257. A restart of the one host that held the format back raised it for good

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The only host with `ROOST_MAX_FORMAT` was started again 3 s after its exit, and was refused from then on.

## Cause

An ended lease stopped counting as soon as its process was known to have exited.

## Fix

It counts for 15 s after its end, unless another lease has been taken at its address. That is the 10 s for which its machines wait, and some time to start.

## Tests

`the_format_outlasts_a_restart_of_the_host_that_holds_it_and_rises_at_once_after_its_upgrade`.

`the_format_waits_for_a_stopped_host_and_not_for_one_that_is_gone` demanded a rise within 8 s of an exit and 12 s of a crash, which is this bug. It now allows 15 s more for those two, and forbids a rise in the first 12 s.

## Cost

The format rises 15 s later if the last old host is removed, or is replaced at another address.
