# P678. An imported machine woke on its schedule

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** promised/imported-machine-wakes-by-itself

## How it showed

A drill ran a machine's scheduled jobs beside its original.

## Cause

Nothing marked the schedule as waiting for a first call.

## Fix

The import sets `Machine::awaits_first_call`, and the owner clears it once the guest runs. Hosts of the build before carry the field and do not act on it.

## Test

`the_schedule_of_an_imported_machine_waits_for_its_first_call`, an end-to-end test.

## Cost

Such a machine writes one entry after its first wake.
