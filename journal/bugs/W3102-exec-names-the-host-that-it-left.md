# W3102. An `exec` that followed a move gave the new epoch with the old host

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A client's record had two hosts in one epoch, as it would for two writers.

## Cause

`Visit::vouched` kept the headers of the first answer, and replaced only the epoch.

## Fix

All those headers come from one answer: the first of the latest epoch that has answered.

## Tests

`short_commands_in_chunks_are_charged_for_what_they_hold_and_name_the_host_that_they_end_on`.
