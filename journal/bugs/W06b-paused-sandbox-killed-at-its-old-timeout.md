# W6b. A paused sandbox was destroyed at the timeout that its pause had removed

**State:** fixed

**Found by:** a tester of the fix for H5b

**Attacked:** yes

## How it showed

A sandbox was made with `on_timeout: kill`. A pause got 502 because the guest had stalled, and the bucket took 2.5 s
for a write. The client tried again at once and got 204. At the old timeout the paused sandbox was deleted.

## Cause

A pause was up to three commands: it removed the timeout, suspended, and put the timeout back if that was refused
([W6](W06-refused-pause-removes-timeout.md)). The third could still be on its way when the call was answered. The next
pause then saw no timeout to remove.

## Fix

A pause is one command. The owner saves the guest, and removes the timeout only if that has worked, so there is nothing
to put back. No timeout fires while the owner carries a pause out, or has one waiting.

## Tests

`linux::e2b_control::a_pause_that_follows_a_failed_one_leaves_no_timeout` failed without the fix. The test of W6 used
to demand a 502 and a timeout within a minute of the old one. It now demands a 503 and the very same timeout.

## Cost

The command is new in format 3. A fleet that is held below that still takes three steps. There a pause always removes the
timeout first, and puts it back only within the call's deadline, so one that fails with 502 may leave none.

## The state and the timeout went in two entries

**Found by:** a tester of the fix for W6b, on `dec3641f`.

The bucket took a pause's state and held up its next write, which removed the timeout. The pause got 502. The sandbox was then shown as
paused, and once its timeout had passed a second pause got 409, "paused already". Its host crashed, and the next one destroyed it.

One entry now saves the state and removes the timeout. A pause that a reboot overtakes at that point gets 502, since it may have had effect.
A sandbox that was asleep before its pause is not called paused already while it has a timeout that kills. A pause writes one entry less.

These failed without the fix:

- `a_machine_is_not_shown_as_paused_while_a_crash_would_bring_its_timeout_back`
- `a_pause_that_a_reboot_overtakes_is_not_refused_once_it_has_removed_the_timeout`
- `linux::e2b_control::a_sandbox_is_not_called_paused_already_while_the_bucket_has_a_timeout_that_kills_it`
