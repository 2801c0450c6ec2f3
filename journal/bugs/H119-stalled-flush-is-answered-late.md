# H119. A flush that had stalled was answered after 11 s

**State:** open

**Found by:** the simulator, in seed 114556145009842 on `631d080a`. It was one seed of about 20,000.

## How it showed

A flush waited behind a roll-back while the bucket was unwell, and got its 502 after 11.06 s, against `answer-in-time`. Nothing was lost.

## Cause

The owner counted something as progress about 2 s into the call, and the oracle did not. It has not been settled what. The owner judges an entry large by its pages and the oracle by its bytes, so the roll-back's entry may have been
large only to the owner. Or the flush was waiting for its turn while another upload landed. No fix has been tried.

## Known issue

A save that stalls while the bucket is unwell can get its retryable error a second or two after the promised 10 s. It was seen only in
the simulator.

Shown by `known_bug_a_flush_that_stalls_behind_a_roll_back_is_answered_in_time`.
