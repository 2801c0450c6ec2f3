# P3304. Cold wakes during an outage of the bucket get warm ones refused

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

In an outage that a host rode out, a few requests for Linux machines that were not in its cache got the wakes of those that were refused too, against `warm-wake`.

## Cause

`start_when_admitted` kept its place for the CPU while it waited for the bucket, and cold and warm wakes share those places.

## Fix

A Linux machine's devices, working set and disks' maps are fetched before it asks for a place. A start that later waits 200 ms for one read, and uses no CPU meanwhile, gives its place back.

## Test

`wakes_that_wait_for_the_bucket_hold_up_none_that_has_its_pages`

## Cost

A start that is then refused for the CPU has fetched its working set, which its retry finds in the cache. When an outage ends, starts that gave their places back all compute at once.
