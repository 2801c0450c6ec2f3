# L3250. An exit with a deadline dropped the events that awaited a webhook

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

With `--exit-within-s 9`, a bucket at 0.55 s a call, one slow upload and a receiver that was down, the host exited with 0 and its events never came.

## Cause

The hand-over came after the host's usage and its clients, and was dropped at seven eighths of the time. It spent its last second on reading the webhooks again.

## Fix

With a deadline, the hand-over begins as soon as the machines have gone, beside the wait for clients, and may use all the time that is left. It writes what it knows while it reads the webhooks, and writes again only for one that is new. See [the decision](../decisions/events-in-a-timed-exit.md).

## Tests

`a_host_that_is_short_of_time_leaves_its_events_with_its_first_call_to_the_bucket` and `an_exit_with_a_deadline_leaves_its_events_before_it_has_seen_its_clients_off`.

## Cost

The events for a webhook of which a host learns only as it exits are delivered by its heir, a few seconds later.
