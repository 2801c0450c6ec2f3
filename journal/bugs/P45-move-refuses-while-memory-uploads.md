# P45. A drain or a SIGTERM refuses requests while a machine's unsaved memory is uploaded

**State:** fixed

**Found by:** a tester of the core, on `7ef4810f`.

## How it showed

The bucket carried 8 MiB/s. A probe with 200 MiB of new memory got five requests a second, and its host got a SIGTERM. Of 134 requests, 86 got 503 after 8.6 s, against `drain`.
With 8 MiB none did. Nothing was lost.

## Cause

A move stops the guest, and then uploads all the memory that has changed since it was last saved or staged. Requests are held meanwhile, and none can be held for over 10 s.

## What was tried

A second tester of the core met this with 400 MiB on 20 MiB/s, and found that no request was refused if a checkpoint had uploaded the memory first.

So a move was made to stage the memory of a guest that had been used in the last 2 s, while it served, as for a checkpoint on a narrow link ([L45](L45-root-disk-waits-behind-a-checkpoint.md)). A step was what the link
carried in 3 s. Staging ended when one step was left, when a quarter of the staged pages were repeats, or when the host stopped handing machines over. At first that came after 10 s, when the taker's call ran out,
and 45 of 136 requests were still refused. So staging was then made to keep the hand-overs going, as a long request does.

Each case ran once, with a SIGTERM, a link of 8 MiB/s, and five requests a second for each probe.

| New memory | Refused now | Refused with staging | Exit now | Exit with staging |
| --- | --- | --- | --- | --- |
| 200 MiB | 86 of 133 | 0 of 260 | 27 s | 52 s |
| 400 MiB | 213 of 262 | 177 of 304 | 53 s | 61 s |
| 200 MiB, rewritten every 10 s | 91 of 133 | 80 of 298 | 27 s | 60 s |
| 200 MiB, rewritten every 20 s | 132 of 133 | 102 of 340 | 27 s | 68 s |
| Six probes of 32 MiB | 693 of 1,242 | 132 of 1,482 | 42 s | 50 s |

It cured only the first case, and every exit took longer. Pages that change again are uploaded twice. A host is killed at the end of its time to stop, which is 120 s in the guide's unit, so a longer exit
risks memory that is saved now. That is worse than a retryable refusal, and the change was not kept.

## Fix

Memory is now copied ahead of every move ([the decision](../decisions/uploads.md)). It is done in the owner's ticks, so it keeps no command out. A SIGTERM allows it 30 s, which bounds how much longer an exit can get, and a drain has no limit.
A guest that changes its memory faster than the link carries it must still be stopped, and its requests get retryable refusals. `drain` says so.

## Test

`a_sigterm_refuses_no_request_while_much_memory_is_uploaded` failed before.
