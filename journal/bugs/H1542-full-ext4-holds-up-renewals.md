# H1542. On a nearly full ext4, a `roost bucket` that ran as root held up small writes

**State:** fixed

**Found by:** a test of the fix of [H1440](H1440-nearly-full-bucket-refuses-deletes.md) on ext4.

## How it showed

With 16 MiB available, a small put got no answer for a minute, while one copy after another ran out of room.

## Cause

For root, every free block counted as usable, but ext4 keeps up to 4,096 of them for itself. So the compactor began copies that could not fit.
Each left an empty segment, whose removal counted as a gain, and a write waits for as long as there are gains.

## Fix

Those blocks do not count. Only the removal of garbage is a gain.

## Test

`a_full_ext4_takes_renewals_though_no_segment_can_be_copied` failed without the fix.

## Cost

None.
