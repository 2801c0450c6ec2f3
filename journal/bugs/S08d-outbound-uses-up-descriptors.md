# S8d. Guests' outbound connections took all of a host's descriptors

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

On a host that may have 1,024 descriptors, four guests held them all. The host then accepted no
client.

## Cause

Outbound connections and name look-ups were bounded only for each guest, at 256.

## Fix

All guests together may have an eighth of the descriptors, and the last quarter of that is kept for
guests that have fewer than 8 (`crates/vm/qemu/src/net/descriptors.rs`).

## Tests

`guests_share_a_limit_on_descriptors_of_which_some_are_kept_for_those_with_few`: without the limit,
each of four guests got 256. In the reproduction on real processes the host had 254 descriptors open,
and answered every request.

## Cost

Past the limit a guest's connection or look-up is refused. With 262,144 descriptors that is at 24,576
connections on the host.

## Attempts to break it

A separate reading found no way round. The limit is worked out after the host has raised its own, and a
permit is taken before any socket is opened and kept until its task ends. The reproduction was run
again, and holds.
