# P594. The rescue of many sleepers held up the machines of the next host that died

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** promised/rescue-of-sleepers-holds-up-schedules

## How it showed

While 5,000 sleepers were being rescued, another host died. Its machine with a period of 5 s was next awake after 49 s, and one that never sleeps after 70 s.

## Cause

One round of the rescue went through all its rows, and a host's 20 s began only with the round that noticed it.

## Fix

The 20 s count from when gossip told of the end. A round lasts ten times its pause, which is about 5 s, and the next begins with the most pressing machines that have yet to have their turn.

## Test

`the_rescue_of_many_sleepers_holds_up_no_alarm_and_no_machine_that_must_run` failed without the fix.

## Cost

The pauses make a long rescue about a tenth longer.
