# P830. Refused events with large labels held up a webhook's other events

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** promised/large-labels-block-a-webhook

## How it showed

With 20 refused events of 14 KiB waiting, no other machine's event was posted, or counted as pending.

## Cause

A sender stopped reading the log once it held 256 KiB.

## Fix

A sender queues only weak references to the log's events, and so needs no bound of its own. Retries get 12 of a webhook's 16 turns.

## Test

`refused_events_with_large_labels_hold_up_no_others_and_each_is_counted`

## Cost

An event that the log drops for room is given up at once. A webhook that is down takes some hundred bytes for each machine that has events waiting.
