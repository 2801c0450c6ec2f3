# L19c. A host that lost a machine's state as it left exited with 0

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host that had just lost the bucket got SIGTERM. It captured and ended its guest, but could not
commit. Another host took the machine, which went back. When the bucket returned the commit was
refused, and the host exited with 0, having logged no loss.

## Cause

An owner that lost its machine counted a loss only if the guest was still running. A sleep that was
captured and not committed was dropped without a word. Nor was a machine counted that went back,
while its host left, because a commit of its own or of its volume had failed for good.

## Fix

The log writer notes whether a sleep was waiting when the bucket refused a commit. The owner counts
that, or a sleep that is still queued, as it does a running guest: in the log, in
`roost_guests_lost_total`, and in the exit status. A commit that fails for good while the host
leaves now makes it exit with 1 too.

## Tests

`a_leaving_host_whose_last_sleep_is_fenced_says_that_it_lost_the_machine`, in `testing/sim`, and
`damage::a_host_whose_machine_goes_back_while_it_leaves_exits_with_a_failure`. Without the fix, the
host of each left with success. The reproduction on real processes now holds.

## Cost

None.

## Attempts to break it

Made separately from the fix, on real processes, looking for a false alarm. A host got SIGTERM four
times while 18 machines were written, suspended, rebooted and deleted. It exited with 0 each time,
and no host logged a loss.
