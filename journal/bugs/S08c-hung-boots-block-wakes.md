# S8c. Boots that hung held all of a host's places for starting Linux guests

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Root in four guests replaced init with `sleep`. Their host, of two cores, was idle, and refused to wake a
neighbour.

## Cause

All starts shared two places for each core, and kept them for up to 28 s whatever they did.

## Fix

A start that uses next to no CPU and reads nothing for 2 s gives its place up. Since a hostile one can
spin instead, resumes have places apart from boots, and machines whose last start failed have their own
(`crates/core/node/src/cpu/state.rs`). A fixed time for a place was not used: a host with many
honest boots would then admit the more the slower it became.

## Tests

`starting::boots_that_hang_keep_no_neighbour_from_waking_or_from_booting`, with real guests, and two unit
tests beside the code. Without the fix the neighbours waited until the hung boots had failed. The reproduction
on real processes holds.

## Cost

Up to five starts for each core may be at work at once, where two were. A boot that spins is taken for an
honest one until it has failed, so it can keep other boots waiting for that long, as a slow one would.
