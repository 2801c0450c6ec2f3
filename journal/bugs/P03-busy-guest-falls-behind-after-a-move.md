# P3. A busy guest with a large heap fell behind after a planned move

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

A server with a heap of 500 MiB got 10 requests a second, and its host got SIGTERM. Of 400 requests, 134 to 182 failed.

## Cause

The guest was stopped before the next host had any of its pages. Reading them took over 12 s, while requests piled up.

## Fix

Before it offers a machine that has just had a request and has over 64 MiB of saved memory of its own, a host has the taker
bring that memory into its cache (`crates/core/node/src/machine/fetch_ahead.rs`). The guest serves meanwhile. All the moves of
a drain wait for 20 s at most, together, and then go ahead as before. What the guest has changed since it was last saved or
staged is still read after the move.

## Tests

`moves::a_busy_machine_with_much_memory_moves_only_once_its_next_host_has_that` holds every read of the bucket after the move.
Without the fix the guest could not read its memory. In three runs of the reproduction on a busy computer no request failed,
and the slowest took 7.8 to 8.2 s, of which the wake took 3 to 4. The rolling restart of 16 hosts in
[the run of a Linux fleet](../runs/linux-fleet.md) has not been repeated.

## Cost

A drain or a SIGTERM takes up to 20 s longer, and reads all of a busy machine's memory, needed or not. Format 3 has one more
call between hosts.
