# P1862. One throttled folder starves a whole host of the bucket

**State:** open

**Found by:** a separate test of `51536816`, on real processes. [The simulator](../decisions/simulated-cpu.md#the-peak-load) shows it too.

## Cause

A host has one rate limit for all its calls, and each refusal cuts it by 30%, down to two calls a second. S3 throttles by prefix. No fix has been tried.

## Known issue

While the store answers `SlowDown` to the writes of one volume, other machines of that host wait seconds for the bucket or get errors. That is against `floods`.
`known_bug_one_throttled_volume_holds_up_no_other_volumes_writes` shows it.
