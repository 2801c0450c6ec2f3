# P2520. A guest that was slow to answer was given its whole backlog, and never recovered

**State:** fixed

**Harm:** high

**Found by:** a separate test of `a353ee4d` under the peak load, with no fault.

## How it showed

At 52 calls a second, four runs of eight had a p99 of 20 s or more, and left calls unserved. A few machines served under a third of their calls for minutes.
Most failed calls were held for over 10 s with no answer or refusal, so they were inside their guests.

## Cause

A guest that used 0.5 s of CPU with no answer, or 1 s after a wake, was taken to be busy with something else. Its requests then stopped counting, and twice as many followed.
Those put the first answer off further, so the limit went 4, 16, 44, 104, 128. Late answers earned no credit, which kept it open. A new emulator takes that long over its first request.

## Fix

[The guests' limit](../decisions/adaptive-concurrency.md) was designed again. Slowness alone no longer opens it: the guest must be seen idle with the requests, or computing without them.
Each unanswered request accounts for a second of CPU, and a new process for two more.

## Tests

`a_guest_that_computes_for_seconds_before_its_first_answer_is_given_no_more`, `two_overloaded_lanes_do_not_open_each_others_limits`

## Cost

A burst of long polls beside a build takes longer to get in: 2.5 s of the guest's CPU for a hundred, where it took 1.5 s. If the build has only just begun, it takes 7 s.
