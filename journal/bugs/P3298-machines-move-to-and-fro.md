# P3298. Machines move to and fro for as long as one host is short of CPU

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

`Balancer::plan` ignores pressure, and so hands back the machines that the pressed host has just shed.

## What was tried

No fix has been tried yet.

## Known issue

If a host is short of CPU for over a minute, running machines can move between it and another about every 20 s, against `fair-share`. Each move resets a machine's
connections.
`testing/blackbox/known-bugs/run P3298` shows it.
