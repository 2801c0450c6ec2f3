# L3005. A move went to a host that could not resume the memory, and said 200

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The owner was full, and the other host had another QEMU. The machine booted at its next call.

## Cause

The move used a drain's takers, among which are hosts that lose the memory if no host with room would keep it.

## Fix

The operator's move takes only a host that can resume the memory. If there is none it gets 422, but only from a host that reaches all the others. One that is cut off gave that 422 too, and now gives 503.

## Tests

`a_full_host_keeps_a_machine_whose_memory_no_other_can_resume`, `a_host_that_is_cut_off_does_not_say_that_none_can_take_a_machine`

## Cost

None is known.
