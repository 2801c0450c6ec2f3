# L659. A planned exit could still lose a webhook's events

**State:** fixed

**Found by:** a separate test of the record of requests, and one of the operator's tools.

**Reproduction:** lost/handed-over-events-die-with-another-host

**Reproduction:** lost/replaced-hosts-events-are-never-taken

**Reproduction:** lost/restart-drops-events-of-a-webhook-not-yet-heard-of

**Reproduction:** lost/stop-during-a-reload-drops-a-webhooks-events

**Reproduction:** promised/slow-webhook-holds-up-a-reload

**Reproduction:** promised/slow-webhook-holds-up-a-restart-in-place

**Reproduction:** lost/large-backlog-of-events-is-dropped-at-exit

**Reproduction:** lost/short-lived-hosts-events-are-never-taken

**Reproduction:** lost/old-host-keeps-left-events-from-being-taken

**Reproduction:** lost/successor-misses-left-events

## How it showed

After the fix of [W420](W420-planned-restart-drops-webhook-events.md), events were lost if their heir crashed, if a successor started just before they were left, if the host had
not heard of the webhook, or if a SIGTERM followed a SIGUSR2. One project's slow webhook also held a restart in place up for 5 s.

## Cause

The heir deleted the object as soon as it had read it. Only one host looked for objects, and only after it had seen a host go. The upload had 5 s whatever its size. An exiting host read only the webhooks that were due.
A restart in place waited for webhooks with its machines released and its signals no longer caught.

## Fix

The object names its heir, and stays until its events have been delivered. Hosts look all the time. The upload has a second more for each MiB. An exiting host reads every webhook again.
A restart in place leaves its events at once, while it ends its lease.

## Test

`events_that_are_left_after_a_successors_start_outlive_its_crash_too`,
`a_host_that_restarts_leaves_events_for_a_webhook_that_it_was_not_told_of`

## Cost

A fleet makes about three listings every 5 s. An exit reads the webhooks of each project that has events on the host. A post that is under way at a restart in place is sent again.
