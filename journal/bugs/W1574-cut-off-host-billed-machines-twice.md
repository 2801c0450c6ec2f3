# W1574. A host that was cut off billed machines that others were running

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** wrong/cut-off-host-bills-machines-twice

## How it showed

A host was cut off for 45 s, and others took its machines over. The project was billed for 607 s, of at most 332.

## Cause

The meter counted every running guest, whether or not its host had a lease.

## Fix

A guest's time with no lease is set aside. It counts once its machine is claimed again, which shows that nobody else has run it.

A first fix waited for a sample that found the guest both running and claimed. A separate test showed that it dropped the whole outage if the guest was paused or saved at once.

## Test

`a_host_that_is_cut_off_does_not_bill_a_machine_that_another_has_taken_over`, `a_guest_that_runs_through_an_outage_is_billed_for_all_of_it`
and `a_guest_that_is_saved_as_soon_as_an_outage_ends_is_billed_for_the_outage`.

## Cost

A guest whose machine is taken over is not billed for its time with no lease, in which it answered nobody.
