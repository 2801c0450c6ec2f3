# W3286. A suspended command is killed as timed out if its reader pauses

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

`Follower::hear` looks at its own timer, which goes by the host's clock, before its stream. It was not driven during the pause, so it has not seen the suspend.

## What was tried

No fix has been tried yet.

## Known issue

If a machine is suspended while the reader of a command's events pauses, the sleep counts towards the command's timeout. When the reader goes on, the machine is woken and
the command is killed, against `x-exec-timeout`.
`testing/blackbox/known-bugs/run W3286` shows it.
