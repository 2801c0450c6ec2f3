# W12b. A guest got its host's wrong time, and a stalled wake set its clock back

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

A machine that moved to a host whose clock was 10 minutes behind went back by 10 minutes. And when the bucket stalled just
after a wake, the guest's clock went back by as long as the stall had lasted.

## Cause

The driver read the host's wall clock, which need not be right. After a slow wake it sent the time again in a datagram, and
gave up after 2 s. Init set the clock to whatever it read, however late.

## Fix

The time comes from the host's estimate of the bucket's clock, which is the wall clock if that is right.

A reading that has waited can only be too early. So init steps the clock forward for a datagram, and never back. It still
sets the clock outright at a boot and from the mailbox, when no program has run since the reading. The host sends the time
again until it is answered promptly, or the guest is next stopped. That also corrects a guest from an older image, after its
clock has gone back for a moment.

## Tests

`linux::state::a_guests_time_is_the_buckets_and_not_its_hosts` was 600 s out without the fix.
`a_guests_clock_is_not_set_back_by_a_reading_that_has_waited` holds init still and lets no newer datagram reach it, so it
depends on no race. Without the fix the clock fell by 9 s. The repeats have a test in virtual time,
`the_time_is_sent_again_after_each_stall_but_not_for_ever_to_a_slow_guest`.

## Cost

The time is given in whole milliseconds. A guest that could not be parked, and whose clock is ahead, stays ahead until a later
wake. Images must be made again for the new init.
