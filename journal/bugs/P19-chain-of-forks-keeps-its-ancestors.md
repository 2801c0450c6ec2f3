# P19. A chain of forks keeps the memory of every deleted ancestor

**State:** fixed

**Found by:** a tester of the core, on `6a99c521`.

## How it showed

A machine was forked and deleted, and its fork rewrote the same 8 MiB of memory, 20 times over. After 300 s the bucket held 170 MiB for
the one machine that was left. That breaks `no-leaks` and `erased`. Nothing is lost, and no answer is wrong.

## Cause

A share is kept whole while a fork reads any of it, and a fork keeps its own pin for as long as it or any of its shares reads anything of an ancestor.
So one inherited chunk holds every snapshot of the chain.

## Fix

All that a fork and its descendants will ever inherit is in its first entry, which never changes while it lives. So the collector of a
deleted machine reads the first entries of its forks, and keeps only the packs that they name (`crates/core/fence/src/inheritance.rs`).
It writes the ancestors' packs among those into its own pin, for its parent's collector to read, and then collects that parent. A fork that may
yet be born, a pin with no sound list, and a share with over 32 pins keep the whole share, as before.

To walk down the chain from each ancestor would have needed nothing stored, but each pass over a chain would take the square of its length in calls.
To have a fork copy what it inherits would not help Linux machines, which inherit their image for ever.

## Tests

In the simulator, `a_chain_of_forks_keeps_of_its_deleted_ancestors_only_what_the_living_were_born_with` failed without the fix. The model has the
rule, in the world `a_chain_of_forks`, and loses a pack without either of its two new safeguards. The first reproduction now leaves 19 MiB, where it left 170.

## Cost

A deleted machine that forks still pin takes one more listing and up to 33 more reads for each share, at its delete and every two minutes after it.
A delete in a chain may take a write for each ancestor. A pin may now have a body. An earlier build never reads that, so the format did not rise.

## A living fork

That left a living fork with all of the snapshot that it was born with, for as long as it read any of it. We had thought that its latest record could not be trusted, because its guest might be paging from the record before,
and an unborn fork of its own might have been given any earlier one. But removing a pin already rests on the latest record, and an unborn fork has a share.

So once the parent seems to be gone, a fork's owner lists in its pin the inherited packs that its committed record still names, unless one of its shares has any. The parent's collector prefers that list to the first entry.
It costs a read and a write each time that the list shrinks. An earlier build ignores the list of a living fork, and keeps more.

The model has the rule in the world `a_living_fork_narrows_its_pin`, and loses a pack without `NarrowOnlyWithoutHeirs`. In the simulator, `a_living_fork_keeps_of_its_deleted_parent_only_what_it_still_reads` replaces the script.

That change moved the schedule of `a_chain_of_thousands_of_deleted_forks_is_collected_in_time`, which then failed, and showed an older race. A scan that saw a pin, and then found it gone, wrote an empty list.
That set off a pass up the chain at 150 ms a link, and the real collector, at 80 ms, waited 5 s each time that it caught up. A collector that finds a pin gone now writes no list.

## Limits

A share is still kept whole while its machine lives, or has over 32 forks. A fork that has forks of its own keeps what it last listed. Each is at most one snapshot for each share that a living fork uses.
