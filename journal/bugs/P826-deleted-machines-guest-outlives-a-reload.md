# P826. A guest whose machine moved during a restart in place lived on for a minute

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** promised/deleted-machines-guest-outlives-a-reload

## How it showed

Its QEMU kept all of the guest's memory, even after the machine had been deleted.

## Cause

A guest that is kept for the next binary has no owner, and only a timer ended it.

## Fix

Every second, both binaries end the kept guests whose machines are deleted or owned elsewhere.

## Test

`a_kept_guest_does_not_outlive_the_move_or_the_delete_of_its_machine`

## Cost

None.
