# W1013. A starting host answered from a replica and a membership that were still empty

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/starting-host-denies-its-peers

**Reproduction:** wrong/starting-host-says-usage-is-nothing

## How it showed

It gave a usage of nothing, a list of events with no host `unreachable`, and 404 for the drain of a living host.

## Cause

The API opened with the lease, and only some calls asked whether the host had caught up.

## Fix

Every call waits for that in `admit_to_fleet`, and gets 503 at its deadline. Only a call on one machine goes ahead, since that machine's log or its owner answers it.

## Test

`a_host_that_has_not_caught_up_answers_only_what_one_machines_log_can_tell`,
`a_crash_of_every_host_brings_no_deleted_machine_back_and_hides_no_new_one`

## Cost

The operator's calls wait on a starting host, as those with other tokens did already.
