# P47. The format rises while the last old host is still forwarding calls

**State:** open

**Found by:** a tester of the operator's tools, on `6fecece0`.

## How it showed

A long suspend entered at a host of `c2907c86`, which reads format 4, for a machine that a newer host owned. That host, the last of its kind, got a SIGTERM. The format rose to 5 within 2 s,
and the suspend then got 502, since the old host could not read the owner's answer. That was so in 5 runs of 5, against `upgrade`. Nothing was lost.

## Cause

A lease that has ended does not hold the format back, but a leaving host ends its lease first and forwards calls for up to a minute more.

## What could be done

The format could wait until no old lease has been open for a minute. Every upgrade would take that much longer, and a host that has only just become the one to raise it would have to start the minute afresh.
That has not been tried. With `ROOST_MAX_FORMAT` held until the last old host had exited, as the guide describes, the call succeeded in 5 runs of 5.

## Test

`known_bug_the_format_waits_for_an_old_host_that_has_only_just_ended_its_lease` is expected to fail. It shows the rule, since the whole case needs two builds.

## Known issue

The fleet's format can rise while the last old host, after its SIGTERM, is still forwarding a save of over 8 s. That
save then gets 502. No fix has been tried. Holding the format with `ROOST_MAX_FORMAT` until that host has exited avoids
it.

Shown by `known_bug_the_format_waits_for_an_old_host_that_has_only_just_ended_its_lease`.
