# L117. A machine that had just moved was rescued at once from a host that was only stopped

**State:** fixed

**Found by:** `a_sleep_whose_upload_outlasts_the_delay_of_a_rescue_is_kept`, when another change shifted its schedule.

## Cause

A host was stopped just after it had taken a machine, and before it had gossiped that. Another's row still showed the release, so that host began to rescue the machine. Its call learnt of the new owner, waited for it as a client's would,
and took the machine as soon as the lease had ended. Nobody had asked for it, and its guest was lost. `back-only-on-crash` gives such a host 20 s.

## Fix

A rescue stops once the replica shows another owner, and the usual delay then applies.

A rescue that first looked at the log only after that owner's lease had ended still took the machine. So the host that would claim it now refuses a rescue or a move
while the owner in the log [may return](../decisions/absent-hosts.md).

## Test

The scenario above failed without the first fix, and `the_rescue_of_a_dead_hosts_machine_does_not_take_it_from_a_later_owner_that_is_stopped` without the second.
