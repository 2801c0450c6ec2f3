# L3281. A move drops the output of a command whose reader pauses for over 30 s

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

`GuestCall::stream` drives its `Follower` only while the client reads. So the host does not attach again after the move, and the agent stops waiting.

## What was tried

No fix has been tried yet.

## Known issue

If a machine moves while the reader of a command's events pauses, and the pause lasts 30 s more, the command runs on over its output. The stream ends in `error`, against
`exec-follows`.
`testing/blackbox/known-bugs/run L3281` shows it.
