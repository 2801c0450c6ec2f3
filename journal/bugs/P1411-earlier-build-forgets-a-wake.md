# P1411. During an upgrade, a host of the earlier build may forget a wake

**State:** fixed

**Found by:** a separate test of the fix of [P1270](P1270-warm-wake-waited-for-the-bucket.md).

**Reproduction:** promised/earlier-build-forgets-a-wake

## How it showed

While a fleet has hosts of 4f9b157d, a machine that has to stay awake may be found suspended if its host crashes just after a request woke it.
The next request wakes it.

## Cause

Until its mark is in the log, a wake is kept only through the end of its owner's lease. 4f9b157d neither writes nor reads it there.

## What has been tried

| option | outcome |
| --- | --- |
| Begin the mark at once if a witness does not take the wake, as one of 4f9b157d never does. | Built. With such a witness the gap is one write, in place of up to 4 s. See `a_wake_that_no_witness_hears_of_is_marked_at_once`. |
| Wait for that mark. | It is P1270 again: a warm wake would wait for the bucket. |

4f9b157d acts only on the log, so it cannot learn of a wake that has not reached the log.

## Fix

`4f9b157d` no longer runs beside this build: a fleet that has such hosts is upgraded by stopping them. The only build to which a host can be rolled back is
`51536816`, which keeps wakes in leases as this one does. It costs such a fleet one stop.

## Tests

`a_wake_that_no_witness_hears_of_is_marked_at_once`
