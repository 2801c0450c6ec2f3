# P384. A starting host left no audit line for a project's call

**State:** fixed

**Found by:** the mix `projects-moves` of [the check from outside](../runs/outside-checks.md#4f9b157d).

## How it showed

A project's call that got 503 "this host is starting" was not in the audit log.

## Cause

Only a good token gets a line, and the host could not check one yet. The same held for a host that had lost the bucket.

## Fix

The line waits until the host can check the token. To write it at once would let anyone fill the log.

## Test

`a_call_that_a_starting_host_refuses_is_audited_if_its_token_was_good`

## Cost

Such a line is late, and is lost if the host stops or the token ends first. A host keeps up to 32 MiB of them.
