# P3227. A commit failed in an outage of the bucket

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The bucket was away for 15 s as a commit began, and the build failed.

## Cause

The checkpoint and the two lookups beside it were each tried once. A failed lookup also took the copy's network away.

## Fix

They are repeated like a build's other calls. The checkpoint has the build's id, so a repeat makes no second one. The refusal of a machine
that has gone back has a retryable code, so it is now made outside the repeats.

## Test

`a_commit_waits_for_the_bucket`
