# L3461. A reader that is away when an outage begins loses output

**State:** open

**Harm:** low

**Found by:** the fix of [L3282](L3282-outage-drops-a-commands-output.md), which leaves this.

## Cause

The agent's 30 s for that reader have begun, and no host has a connection of the reader's to hold open.

## What was tried

No further fix has been tried yet. The owner would have to tell the agent of the outage, in a new call that holds every absent reader's place for as long as it lasts.

## Known issue

If a reader's connection breaks, and the bucket goes away before it is back, the outage counts towards its 30 s. A command that writes over 1 MiB meanwhile loses the oldest of that,
and the reader is told so. `testing/blackbox/known-bugs/run L3461` shows it.
