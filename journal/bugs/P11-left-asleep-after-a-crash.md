# P11. After a crash, a machine that had to stay awake was left asleep

**State:** fixed

**Found by:** the outside check of the promises, on `6a99c521`.

**Attacked:** yes

## How it showed

A machine with no idle timeout, or a sandbox with time left, was running when its host was killed. It was
taken over 20 s later, and stayed asleep until somebody called it.

## Cause

[P1](P01-left-asleep.md)'s mark was written only by a host that saved the guest in order to leave. Nothing
in the bucket told a running machine from one that was suspended or had never been woken.

## Fix

The owner also writes the mark ahead, once in each run of a guest that has to stay awake
(`crates/core/node/src/machine/owner/keep_running.rs`).

| Why it stays awake | When the mark is written |
| --- | --- |
| It has no idle timeout, or its timeout has not come. | After a boot, before the caller is answered. After a resume or a thaw, once it has had no request for 1 s, or has run for 4 s. |
| A command or a lock keeps it awake. | When that first keeps it from sleeping, or before a flush, a checkpoint or a fork saves its memory. |

A suspend, a pause, an idle sleep, a reboot and a restore clear the mark as before. A marked machine whose
timeout came while it was an orphan is woken, in case it has a job, and sleeps as soon as it is idle. A client's
command for a marked orphan no longer waits for the wake, which could be a boot.

The dead host's load report would have needed no write. But it may be older than a suspend, and it is lost
with the whole fleet.

## Tests

`what_must_stay_awake_runs_again_after_a_crash_and_nothing_else_does` failed without the fix.
`a_machine_whose_timeout_came_while_it_was_an_orphan_does_not_stay_awake` guards against waking too much.
The reproduction on real processes holds, and so does the outside check's mix `awake`.

## Cost

Each run of such a guest costs one small write. If that is its owner's first, the progress mark follows it, and not
a later sleep. A warm wake itself still calls the bucket for nothing, and that is why the write comes 1 to 4 s
later: a machine whose host crashes before the bucket has taken it waits for its next call. A boot's caller waits
for the write, for 2 s at most. A capture waits up to 0.5 s for the guest to say whether it has a job. After a crash, hosts start guests that nobody has called. A fleet that is held
below format 3 lacks the fix.

A guest that crashes by itself, on a host that lives, is still started only by the next call.

## A race that the fix brought to light

With the new write in its schedule,
`a_host_that_waits_for_a_hung_guest_has_saved_its_disk_and_leaves_once_it_is_rebooted_or_deleted` failed. A host that
was waiting to exit ended its lease between a delete's tombstone and its answer, so the caller got 502. It now waits for
the answers to deletes, reboots and restores.

## A timeout that had come before the wake

**State:** fixed

**Found by:** a tester of the fix for P11.

A Linux machine with no idle timeout was given a timeout, slept when that came, and was woken again. It then stayed awake, until
its host got a SIGTERM: the next host woke it and put it to sleep at once. Without the timeout it ran on.

The fix above has a new owner take any timeout in the past for one that came during the run which it carries on. The record cannot tell
the two apart. So an owner now removes a timeout that came before the wake of a guest that is never idle, when it marks that guest
and before it saves it in order to leave.

`a_timeout_that_came_before_a_wake_does_not_end_that_run_on_the_next_host` failed without this. The reproduction on real processes holds.

It costs one more small write for each such timeout, and E2B's `endAt` then shows the present, as for any machine with no timeout.
That missed a machine that a job kept awake, and a crash just after a boot. The fix for [P25](P25-spent-timeout-ends-a-later-run.md) has
replaced it.
