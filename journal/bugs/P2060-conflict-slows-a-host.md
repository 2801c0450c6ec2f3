# P2060. A conflict on one key slowed all of a host's calls

**State:** fixed

**Found by:** a separate test of `51536816`, against an imitation of S3's 409s.

## How it showed

After some 20 conflicts on one project's record, other machines' suspends took 1.2 s at p99, and not 0.28 s.

## Cause

S3 answers 409 to a conditional write that meets another on its key, and says to send it again. The client took that for `SlowDown`.

## Fix

A 409 has an error of its own, which lowers no rate. Only its own call [backs off](../decisions/backing-off.md).

## Test

`a_conflict_holds_up_only_its_own_call` and `conflicts_on_one_volumes_log_hold_up_no_other_volumes_writes`
