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

## Why it stays

Two promises meet here. For 20 s, a host that has died with its crash monitor looks to its peers and in the bucket just like one that is stopped, or cut off by a firewall that rejects.
`back-only-on-crash` lets nobody claim that host's machine in those 20 s unless its guest is asked for. So a change can succeed sooner only if it needs no claim.

| Option | Why not |
| --- | --- |
| Claim for a change that has waited 10 s | A label then costs a stopped host's guest its memory. `no_call_that_needs_no_guest_takes_a_stopped_hosts_machine` forbids that. |
| Hold the call for the whole wait | It breaks `answer-in-time`. |
| Claim if the record says that the machine sleeps | A wake writes nothing, so the guest may be running. |
| Write the change without a claim | The owner's second claim would have to merge another host's entry. `4f9b157d` does not, so this needs a new format. |

Only the last would keep both promises. None of them has been built.
