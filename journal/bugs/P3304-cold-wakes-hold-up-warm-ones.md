# P3304. Cold wakes during an outage of the bucket get warm ones refused

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

By reading: `start_when_admitted` keeps its permit for the CPU while it waits for the bucket, and cold and warm wakes share those places.

## What was tried

No fix has been tried yet.

## Known issue

In an outage that a host rides out, a few requests for Linux machines that are not in its cache get the wakes of those that are refused too, against `warm-wake`.
`testing/blackbox/known-bugs/run P3304` shows it.
