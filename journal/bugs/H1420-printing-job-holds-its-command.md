# H1420. A job that kept printing held its command for a minute

**State:** fixed

**Found by:** a separate test of the fix of [W1251](W1251-waited-script-loses-its-filters-output.md).

**Reproduction:** stuck/printing-job-holds-its-command

## How it showed

`seq 3 | worker & echo started` took a minute to end, and not 10 s, if the worker printed a line every millisecond.

## Cause

Only the time in a read counted. After 2 s the agent looked through `/proc` before each read, and the next line came during that look.

## Fix

Looks count too, and steady output causes one only every 0.25 s or 1 MiB (`crates/guest/agent/src/commands/drain.rs`). A wait for a slow client still does not count.

## Test

`commands::drain::tests::a_job_gets_ten_seconds_in_all_however_often_it_prints`
