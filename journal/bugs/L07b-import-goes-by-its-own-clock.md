# L7b. An import dated a timeout by its own computer's clock

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A sandbox with 40 s left was imported from a computer whose clock was 10 minutes behind, and the
fleet destroyed it at once.

## Cause

Only a lease's writes fed the bucket's clock, and `roost export` and `roost import` hold no lease.

## Fix

Both now take the date from a read of `fleet.json`. The timeout is also moved back if the new
bucket's clock is behind the old one's, which used to give the sandbox more time.

## Tests

`a_sandbox_keeps_its_time_left_whatever_the_clocks_say`, in `roost-backup`, was out by an hour
without the fix. The reproduction on real processes now holds.

## Cost

One more read for each run.

## Attempts to break it

Made separately from the fix, by reading only: timeouts that had passed before the export, and ones
that were set during it. Nothing broke. An export that an earlier build made still carries the date
of the computer that made it.
