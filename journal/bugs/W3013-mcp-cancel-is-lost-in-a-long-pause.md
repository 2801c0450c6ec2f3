# W3013. An MCP cancel is accepted and lost if the host that serves its call is paused for long

**State:** open

**Harm:** low

**Found by:** a separate test of the fix of W3254, which leaves this.

## Cause

Inferred: `tell_of_cancel` forgets a host once that counts as gone, though its calls outlast its lease.

## What was tried

No further fix has been tried yet.

## Known issue

If the host that serves an MCP `run` is paused for over 20 s, a cancel that goes to another host gets 202, and the command runs on until its timeout.
`testing/blackbox/known-bugs/run W3013` shows it.
