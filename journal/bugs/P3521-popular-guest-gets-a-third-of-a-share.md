# P3521. A popular guest gets a third of a share

**State:** fixed

**Found by:** a separate review of `a353ee4d`, by reading.

## Cause

A guest's share fell to a third after 10 s of CPU, and only a sleep gave it back. A popular guest never sleeps, so the guests with the longest queues got the least CPU.

## Fix

The 10 s now count from its last request. [The journal of the peak](../decisions/peak.md) has what that gained.

## Test

`a_busy_process_keeps_its_share_for_as_long_as_requests_come`

## Cost

A guest that computes without end keeps one whole share, and no more, for as long as somebody sends it a request every 10 s of CPU.
