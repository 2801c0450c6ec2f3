# W420. A planned restart dropped the events that awaited a webhook

**State:** fixed

**Found by:** [a separate check](../runs/sharing-and-reaching-check.md).

**Reproduction:** lost/planned-restart-drops-a-webhooks-events

## How it showed

With a quarter of posts refused, 14 of 381 events never arrived through three SIGUSR2 and a SIGTERM.

## Cause

Events were only in their host's memory, and an exiting host did not wait for a webhook that was failing.

## Fix

It [leaves them in the bucket](../decisions/events.md#how-it-works), and another host delivers them.

## Test

`events_that_await_a_retry_outlive_the_planned_exits_of_some_hosts_or_of_all`

Three real hosts also created and deleted machines through a SIGUSR2 each, a SIGTERM to one and then to the other two, after which a fourth
started. A quarter of posts were refused. In one run of each build, 14 of 852 confirmed events never arrived before, and none of 826 after. None came twice.
