# H29. A save that had moved data was answered over 10 s after it last did

**State:** open

**Found by:** the simulator, in seed 13963622104296, on `f9b1cd6e`.

## How it showed

On a slow and flaky bucket, two reboots waited behind an upload and then behind a delete. They got 502 after 11 s and 12.3 s without progress. The oracle counts that against `answer-in-time`.

## Cause

There are two. The owner gave a call 9 s from when it heard that a pack had landed, and the bucket's answer had taken 1.8 s. And the caller's host, when it is told that a
save is moving, gives it 9 s more from then, however long ago it last moved.

## What was tried

The owner gave up 7.5 s after its last progress, which mended the first reboot. A tester of that fix found that saves then failed on a link that dropped from 4 to about
1 MiB/s, where they had succeeded, since a pack of 8 MiB takes 8 s there. That is worse than an error that comes a second or two late, so it was undone.

The second shows only if the owner does not give the next answer, because it has died or the machine is gone. The answer can then come up to 18 s after the
last progress. The owner would have to say how old its progress is, which needs a new format. That was not tried.

Nothing is lost, and no answer is wrong. The seed was one in about 100,000.

## Tests

In the simulator, `known_bug_a_save_that_stalls_after_a_pack_whose_answer_was_slow_is_refused_in_time` and
`known_bug_a_save_that_stalls_and_then_loses_its_owner_is_refused_in_time` are expected to fail.
