# H29. A save that had moved data was answered over 10 s after it last did

**State:** partly fixed

**Found by:** the simulator, in seed 13963622104296, on `f9b1cd6e`.

## How it showed

On a slow and flaky bucket, two reboots waited behind an upload and then behind a delete. They got 502 after 11 s and 12.3 s without progress. The oracle counts that against `answer-in-time`.

## Cause

There are two. The owner gave a call 9 s from when it heard that a pack had landed, and the bucket's answer had taken 1.8 s. And the caller's host, when it is told that a
save is moving, gives it 9 s more from then, however long ago it last moved.

## Fix

The owner gives up 7.5 s after its last progress. That mends the first reboot.

**What is left** is the second. It shows only if the owner does not give the next answer, because it has died or the machine is gone, and then the answer can come up to 17 s after the
last progress. The owner would have to say how old its progress is, which needs a new format. That was not tried. The seed still fails for it, and was one in about 100,000.

## Tests

In the simulator, `a_save_that_stalls_after_a_pack_whose_answer_was_slow_is_refused_in_time` failed without the fix.
`known_bug_a_save_that_stalls_and_then_loses_its_owner_is_refused_in_time` is expected to fail.

## Cost

A long save gets a retryable error, though its upload goes on, if its packs land over 7.5 s apart and not 9 s.
