# W45. `roost export` took a machine that had lost its end for a whole one

**State:** fixed

**Found by:** a tester of the fix for W22.

**Attacked:** yes

## How it showed

The bucket lost the last epoch of a machine's log, and the log of its volume still named that epoch. `roost fsck` reported the loss. `roost export` exited with 0,
and the export held the old root disk beside the new volume. An import gives both a new epoch, so nothing showed the loss after that.

## Cause

An export checked that a volume is not behind its machine, and not the reverse.

## Fix

If the volume is in a later epoch than its machine, the export reads the machine's log again, since a takeover may have come between the two reads. If that is still
behind, the machine is left out, and the command says why and exits with 1. An export of everything still has the volume.

A takeover lacked the same check: see [W22](W22-replicas-keep-a-lost-logs-row.md#a-loss-that-no-row-shows).

## Tests

`a_machine_that_is_behind_its_volume_is_not_exported` failed without the fix.

## Cost

A machine that changes its owner just as it is exported has its log read once more. What is left of such a damaged machine can no longer be exported, but for its volume.
