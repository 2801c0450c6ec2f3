# P1351. A crashed host was awaited for 20 s if its successor had its port

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** promised/restarted-fleet-refuses-changes-for-20-s

**Reproduction:** promised/restarted-host-skips-scheduled-wakes

## How it showed

All hosts were killed and started again. For 20 s changes got 503, and schedules woke nothing.

## Cause

Since the fix of [L1040](L1040-rejecting-firewall-costs-unasked-guests.md), a lease's word of an exit counted only after a refused connection. A successor refuses none.

## Fix

A host whose lease tells of a crash is gone, whatever its port does. The rescue and a takeover read that lease anyway.

## Test

`a_change_does_not_wait_for_a_crashed_host_whose_successor_has_its_port`

## Cost

None.
