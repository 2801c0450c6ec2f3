# W1574. A host that was cut off billed machines that others were running

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** wrong/cut-off-host-bills-machines-twice

## How it showed

A host was cut off for 45 s, and others took its machines over. The project was billed for 607 s, of at most 332.

## Cause

The meter counted every running guest, whether or not its host had a lease.

## Fix

A guest's time with no lease is set aside. It counts once that same guest is claimed again, which shows that nobody else has run the machine.

## Test

`a_host_that_is_cut_off_does_not_bill_a_machine_that_another_has_taken_over`, and `a_guest_that_runs_through_an_outage_is_billed_for_all_of_it`.

## Cost

A guest that ends before its host has a lease again is not billed for that time, in which it answered nobody.
