# W6. E2B's pause and connect were refused, and had changed the timeout

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A pause of a sandbox whose guest was stopped got 503, which says that nothing changed. Its timeout
was gone, and it was never killed. By reading, a pause that got 409 removed the timeout too, and a
`connect` that was refused extended it.

## Cause

Each call is two commands, and answered with the error of whichever failed.

## Fix

- A pause of a sandbox that is saved and has no time left gets its 409 before any step.
- A pause whose suspend fails after the timeout was removed gets 502. If the suspend is known to have
  had no effect, the timeout is put back first. To suspend first would have been simpler, but then a
  timeout could destroy a sandbox while it was being paused.
- `connect` waits for both of its steps, and gets 502 unless neither had effect.

The other calls of several steps were read. Create and fork go on to wake what they made, and succeed
either way. Kill, `set_timeout` and the delete of a snapshot only read before their one command.

A pause has since become one command: see [W6b](W06b-paused-sandbox-killed-at-its-old-timeout.md).

## Tests

`linux::e2b_control::a_pause_that_fails_keeps_the_timeout_and_one_that_is_refused_changes_nothing`
said "the timeout is gone, after a 503" without the fix.

## Cost

A failed pause is a 502 where it was a 503, and may move the timeout later by a second or two. A
pause of a sandbox that `roost suspend` stopped before its timeout gets 204 and not 409, since it
removes that timeout.

## Attempts to break it

Made separately from the fix. On real processes, a `connect` whose guest could not read the bucket
got 502, having extended the timeout, as a 502 may. Reading the other orders of failure found
nothing. How `connect` joins its two outcomes now has a unit test,
`a_connect_is_refused_as_without_effect_only_if_neither_step_had_any`, which fails if an error is
passed on as it came.
