# L4. `roost rm` and `roost restore` repeated themselves, and destroyed later work

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

The answer to a restore or a delete was lost. Another client saw that it had taken effect, went on,
and had its work confirmed as saved. The command's second attempt destroyed that work, and it exited
with 0.

## Cause

The command line repeated every call after a 502 or a lost answer.

## Fix

A call that is not a GET is now repeated only while it is known to have had no effect: after a 503,
or a connection that was never made. Otherwise the command fails, and says that the call may have
had effect. That is the default, so a new command is safe unless it asks for
`Api::call_repeatable`. Those that do carry an `Idempotency-Key` (create, fork, checkpoint), undo
nothing (suspend, wake, flush, a new token), or name what is never reused (a token's revocation).

Pinning the calls with `Roost-If-Epoch` would not have done: a PATCH keeps the epoch, volumes and
images take no such header, and a damaged machine can be deleted only without it.

## Tests

`command_line::a_call_that_may_have_had_effect_is_repeated_only_if_that_can_undo_nothing` gives each
of 21 commands a lost answer, a 502 and a 503. Without the fix `roost service rm` repeated itself and
exited with 0. The reproduction on real processes now holds.

## Cost

`rm`, `restore`, `reboot`, `update`, `service`, `drain` and the other deletes now fail when a host
dies under them, where they used to carry on. The user looks, and repeats them.

## Attempts to break it

Made separately from the fix, by reading only. Each command that is still repeated was checked for
what a late repeat can do. The worst is a second token, which nobody is told, or a suspend of a
machine that has been woken since. Neither loses anything.
