# W956. A resumed stream, or a list from a new host, missed events without saying so

**State:** fixed

**Found by:** reading the code.

## How it showed

A resumed stream brought no `gap` for a host that had gone meanwhile. A host that started over a minute after another had been cut off
and lost its lease did not name it as `unreachable`, and moved its streams' ids past that host's events.

## Cause

A follower knew only of the hosts that it had followed. Gossip and the bucket forget an ended lease after a minute.

## Fix

A stream brings a `gap` for each lease that has ended since the time it was asked for. A new host asks three peers for those of the last hour.

## Test

`a_list_or_a_resumed_stream_misses_nothing_silently_wherever_it_is_asked_for_during_a_cut` and
`a_resumed_stream_is_told_once_of_a_host_that_went_while_nobody_followed`

## Cost

An id is only a time. So a stream that is resumed just after another host's exit brings a `gap` even if it has missed nothing. The last three
digits of a stream's last id spare it that for its own host. Any other host has one chance in 999 of being taken for that one.
