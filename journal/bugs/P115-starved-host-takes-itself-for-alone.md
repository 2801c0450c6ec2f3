# P115. A starved host took itself for alone, and lost its new lease

**State:** fixed

**Found by:** the simulator, in seed 138139978116039 on `baa9e501`.

## How it showed

A host without `CAP_SYS_NICE`, whose threads waited 1.5 s for a core, had resigned and taken a new lease. A newcomer ended that lease after 2.5 s, against `no-false-takeover`. The host had no machine.

## Cause

A host that is alone records only a term in its lease, and a holder took itself for alone until it had asked gossip. It first checks the fleet's record, and this host renewed its lease meanwhile.

## Fix

A holder assumes that it has peers until it has looked.

## Test

`a_holder_records_only_a_term_once_it_knows_that_it_is_alone_and_not_before`.
