# P1140. A change that begins over 10 s after its host's death can still be refused

**State:** open

**Found by:** the simulator, with a host that is killed and has no crash monitor.

## How it shows

A client repeats the delete of a checkpoint while it gets 503. The oracle lets a fault excuse only calls that begin within 10 s of it, and reports a later refusal as a breach of `all-answer`.
That happened in one schedule of four, and in the others the change succeeded within 25 s.

## Cause

Since the fix of [L1040](L1040-rejecting-firewall-costs-unasked-guests.md), such a host is waited for as one that is cut off, for 20 s. One call does not wait so long.
Ending the wait at a refused connection would bring L1040 back.

A change that began 20 s after the death was refused for another reason, which is fixed. Each host counts the wait from when it heard, and the one that had the call gave up if the claiming host still waited.
It now repeats the change. `a_change_that_outlasts_the_wait_for_a_dead_host_is_carried_out` tests that.

## Known issue

If a host dies together with its crash monitor, changes to its machines that need no guest get 503 for 20 s or somewhat longer. Repeat them.
`known_bug_a_change_that_begins_over_10_s_after_a_hosts_death_is_refused` shows it.
