# L1056. A host that ran out of memory kept all its running guests, though others had room

**State:** fixed

**Found by:** a separate review of the limits in the documents.

## How it showed

In the simulator, a host had 500 MiB of 16 GiB left for a minute, and its peer had 8,000. Nothing was moved. With more growth the kernel would have killed the largest guest, whoever's that was.

## Cause

A shortage only evicted paused guests and refused wakes.

## Fix

A host that is into its reserve hands running machines over one at a time, those that use most memory first, until it is out of it (`crates/core/node/src/background/drain.rs`).
A taker must have room for the machine's whole size, and be able to resume its memory. [L1057](L1057-kernel-kills-a-guest-that-cannot-be-moved.md) has what is left.

## Test

`a_host_whose_guests_have_grown_into_its_reserve_moves_just_enough_of_them_away` failed without the fix. `a_host_that_runs_short_of_memory_moves_a_running_guest_to_one_that_has_room` moves a real guest.
Both only tell the host that memory is short.

## Cost

The machine loses its connections, as in any move, though the growth might have stopped by itself.
