# P3501. A host that resigned gave an actor to every dormant machine

**State:** fixed

**Found by:** a rehearsal of [the run of 600 hosts](../runs/600-hosts-under-faults.md), with six real hosts of 4,000 probes on a busy computer.

## How it showed

A slow host's memory went from 125 to 260 MB as it resigned. In the large run, the phases with resignations had peaks of 489 and 565 MB, where the calm one had 363.

## Cause

To save its machines, the host sent a suspend to all of them at once, in case one was about to wake. Over 3,000 were dormant, and each was unpacked and given an actor, only to answer that it was asleep.

## Fix

A dormant machine that has no actor counts as saved (`save_to_resign` in `crates/core/node/src/machine/dispatch.rs`). No message is on its way to it, and no guest starts while the host is resigning.

A host of 4,015 probes then went from 113 to 195 MB. That is one run of each, and the second host resigned for being cut off. What is left comes with capturing its 345 running guests, and [stays](../decisions/large-failovers.md#what-stands-in-the-way).

## Test

`a_host_that_resigns_starts_no_actor_to_save_a_dormant_machine`, in the simulator. It allows 300 ms from the first actor to the first release, and a trace without the fix shows 510.

## Cost

None.
