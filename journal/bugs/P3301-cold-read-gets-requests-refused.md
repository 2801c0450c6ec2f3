# P3301. A large read of a cold disk gets an idle server's requests refused

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

While any process in a guest waits for its disk to come from a slow bucket, its server is given only a few requests at once, though they only wait. Others wait in the
host or get a retryable 503, against `x-backlog`.

## Cause

A guest that waited for any page was not idle, so no request was exempted. It used little CPU, so it was not found to have other work either.

## Fix

The time that a guest waits for pages counts like its CPU time. [The guests' limit](../decisions/adaptive-concurrency.md) then treats a long read as it does a build.

## Tests

`short_waits_are_all_served_if_a_build_or_a_long_read_begins_before_or_among_them`

## Cost

The first requests of a burst may wait a few seconds.
