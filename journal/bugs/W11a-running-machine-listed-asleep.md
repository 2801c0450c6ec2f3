# W11a. A running machine was listed as asleep until its epoch changed

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

In a partition a host found another's machine in the bucket and published its row. It took a new lease,
and published the row again. After the healing, every host but the owner listed the machine as asleep.

## Cause

A load report names machines by the numbers of their owner's rows. A copy that has been published again
beats the owner's row, as it must if the owner is dead. The report could then no longer name the machine.

A report also fits one datagram, which has room for about 1,200 awake machines, or half as many on a host that has
long been up. Any beyond that were listed as asleep too.

## Fix

In each round of gossip, an owner publishes again the row of any machine that is awake or paused, if the
copy that stands is another's. It does not matter how that came about. A machine that a full report has no room for is
listed as `unknown`, and its status still comes from its owner.

## Tests

`lists::a_running_machine_is_listed_as_running_though_another_host_published_its_row_again`, in the
simulator, and `an_owner_takes_back_the_row_of_a_machine_that_is_awake_or_paused` failed without the fix.
`a_machine_that_a_full_report_has_no_room_for_is_known_to_be_left_out` fails if the function that the fix added says no.

## Cost

A lookup in memory for each such machine in each round, and one row for each that was displaced.
