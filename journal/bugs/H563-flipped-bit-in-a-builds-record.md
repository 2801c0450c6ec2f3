# H563. A flipped bit in a build's record ended each host that read it

**State:** fixed

**Found by:** a review of the design.

**Reproduction:** stuck/flipped-bit-in-a-builds-record-kills-hosts

## How it showed

`app` became `App` in a title, and two hosts aborted.

## Cause

Stored titles were decoded with no check, and then trusted to make a name.

## Fix

Titles, scopes, ids and uploads' sizes are checked as they are read, and a record that fails counts as missing. A cached step can delete only a hidden image, and one that is damaged no longer stops a sweep.

## Test

`no_flipped_bit_in_a_record_makes_it_unsafe_to_use_or_makes_it_the_operators`.

## Cost

None.
