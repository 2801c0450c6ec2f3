# W3287. A command that timed out after a move is later said not to have

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

The guest's clock stands still in a move, so the host's timer fires first. It sends a plain `Kill`, and the agent does not record why.

## What was tried

No fix has been tried yet.

## Known issue

If a machine moves during a command that then times out, only the first answer has `timed_out` true. A repeat and `…/processes` have false, with exit code 137, against
`x-exec-key-repeat`. A long save can do the same.
`testing/blackbox/known-bugs/run W3287` shows it.
