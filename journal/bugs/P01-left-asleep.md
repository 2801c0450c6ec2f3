# P1. A machine that had to stay awake was left asleep

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

After a drain or a SIGTERM, a sandbox with time left or with a command that kept it awake stood still until
somebody called it. So did a machine with no idle timeout after a resignation or a restart of the fleet.
E2B's calls then showed some of them as paused.

## Cause

Only the answer to a release said that a machine was to run on, and only if it had no idle timeout. And the
suspend that an exiting host makes was noted as a client's.

## Fix

When a host saves a guest in order to move it, exit or resign, the same entry says whether it has to stay
awake: it has no idle timeout, its timeout has not come, a command keeps it awake, or it was too hung to
sync. Whoever owns the machine next wakes it, and tries again if that fails
(`crates/core/node/src/machine/owner/keep_running.rs`). So does a host that need not resign after all. A
client's suspend, an idle sleep, a reboot and a restore clear the mark. E2B's calls show a marked sandbox as
running, and can pause it. The agent now takes the lock that keeps a machine awake before it answers a
command's start: a SIGTERM just after one once found the guest idle.

This left out [a crash](P11-left-asleep-after-a-crash.md).

## Tests

Each failed without the fix. In the simulator's `keeping_awake`:
`what_must_stay_awake_runs_on_after_a_drain_a_sigterm_a_resignation_or_a_fleets_restart`,
`a_wake_that_nobody_asked_for_is_tried_again_until_a_client_suspends_the_machine` and
`a_host_that_need_not_resign_after_all_wakes_what_it_had_saved`. With real guests,
`e2b_control::a_sandbox_with_time_left_or_a_job_that_keeps_it_awake_runs_on_after_its_host_has_left`.
Both reproductions on real processes hold.

## Cost

The mark is a third version of an entry's footer, and needs format 3. A fleet that is held below that has
the fix only for moves. An export does not keep it. After a restart of the fleet, a machine
that nobody calls still waits 20 s for a new owner. Hosts then start guests that nobody has called.

## A job that the last request started

**Found by:** a tester of this fix

A leaving host asked whether the guest was busy, and then let its requests finish. A job that one of those started was
left asleep, in 2 runs of 2. The host now asks once the gate is closed, which holds new requests for that one question
longer. In the simulator, `long_requests::a_job_that_the_last_request_starts_runs_on_after_a_move` failed without that.
