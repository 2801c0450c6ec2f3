# L3280. A slow reader loses part of a command's output in a restart of a host

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

After a move, `Follower::attach_again` attaches under the client's `reader` at the offset that the host has reached. `Clients::arrive` takes that as acknowledged, so the
agent drops what is still in the host's socket.

## What was tried

No fix has been tried yet.

## Known issue

If a machine moves while a client reads a command's output slowly, and that client's connection then breaks, up to about 1 MiB is missing from the middle, against
`exec-follows`. One SIGTERM of the machine's host does both. Have the command write to a file if you need every byte.
`testing/blackbox/known-bugs/run L3280` shows it.
