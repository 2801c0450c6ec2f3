# H5a. Making a token could take 13 s

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

`roost-test trial --scenario mixed --seed 3358858084 --hosts 6 --scale 0.2` broke `answer-in-time`. With
the bucket throttled, `POST /v1/tokens` got its 502 after 10.7 s. A reproduction on real processes had
shown the same.

## Cause

The call first reads its machines' lives, and its write then began a deadline of its own.

## Fix

Both steps count from the start of the call. [H5b](H05b-calls-outlast-their-deadline.md) has since done the
same for every call.

## Tests

`tokens::making_a_token_has_one_deadline_for_its_reads_and_its_write` took 12 s without the fix.

## Cost

None.
