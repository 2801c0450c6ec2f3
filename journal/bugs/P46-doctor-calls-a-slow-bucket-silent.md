# P46. `roost doctor` said that a slow bucket did not answer, and left an object behind

**State:** fixed

**Found by:** a tester of the operator's tools, on `6fecece0`.

**Attacked:** yes

## How it showed

Every call took 1.1 s, and a host ran on that bucket. The doctor failed it, blamed the endpoint, the credentials and the firewall, and left its test object there.

## Cause

Some sixteen round trips shared one limit of 15 s.

## Fix

That limit now holds only if the bucket has failed the first read. Otherwise each call has just its own (`crates/server/host/src/commands/doctor.rs`).

## Test

`a_slow_bucket_is_called_slow_and_left_empty` failed without the fix.

## Cost

If a bucket answers reads and lets writes vanish, the doctor can take longer than 15 s to say so.
