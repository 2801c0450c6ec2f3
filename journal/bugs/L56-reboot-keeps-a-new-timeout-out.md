# L56. A reboot that waited for an upload kept a new timeout out, and the old one killed the sandbox

**State:** fixed

**Found by:** a tester of the core, on `6fecece0`.

**Attacked:** yes

## How it showed

A sandbox whose timeout kills had 90 MiB of new memory and 25 s left, on a link of 2 MiB/s. It was checkpointed, and rebooted 3 s later. Two calls
to put its timeout off got 503, and it was deleted as the reboot ended. A restore kept such calls out too.

## Cause

[L50](L50-move-keeps-a-new-timeout-out.md) had an owner take new timeouts during two of its waits, and it has more. A call that ran out of time
in any other was withdrawn. A reboot also cancelled a new timeout whose entry was still queued.

## Fix

- A new timeout that runs out of time in an owner's mailbox now stays there, whatever the owner is waiting for, and its caller gets 502
  (`deliver`, in `crates/core/node/src/machine/dispatch.rs`). It is dropped if the machine leaves that host first, so it cannot undo a later one.
- A machine is not deleted at its timeout while a new one is in its mailbox.
- A reboot does not cancel the entry of a new timeout.

## Tests

In the simulator, `a_timeout_can_be_put_off_while_a_reboot_waits_for_an_upload` and
`a_reboot_does_not_cancel_a_new_timeout_that_waits_for_an_upload` failed without the fix. The tester's case holds on real processes.
The second point of the fix has no test. It settles a race with an overdue timer, and in the simulator a waiting command always wins that.

## Cost

Such a call gets 502 where it got 503, and its seconds count from when the owner is free. Like any call that got 502, it may come to nothing.
It does if the host crashes or loses its lease meanwhile, or if it came through another host and two epochs begin before its turn.

## The fix got a paused sandbox deleted

**Found by:** a tester of this fix.

During a slow wake a call to connect got 502, and its timeout stayed in the mailbox. The user then paused the sandbox. That pause overtook the timeout and got 204, and the timeout then deleted the sandbox, in 3 runs of 3.

A pause that succeeds now drops the timeouts whose callers have stopped waiting. `a_timeout_that_nobody_waits_for_does_not_land_after_a_pause` failed without that.
