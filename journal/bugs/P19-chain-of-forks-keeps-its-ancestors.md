# P19. A chain of forks keeps the memory of every deleted ancestor

**State:** partly fixed

**Found by:** a tester of the core, on `6a99c521`.

**Attacked:** yes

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

## What is left

A living fork keeps all of the snapshot that it was born with, for as long as it reads any of it. That is one snapshot for each living fork, however long the
chain. Its latest record would say more, but its guest may still be paging from the record before, and a fork of its own that is not yet born may have been
given any earlier one. `testing/blackbox/known-bugs/P19-fork-keeps-all-that-it-was-born-with.py` is expected to fail.

## Known issue

While a living fork reads any pack of the snapshot that it was born with, the bucket keeps all of that snapshot, even if
the parent has been deleted.

Shown by `testing/blackbox/known-bugs/P19-fork-keeps-all-that-it-was-born-with.py`.
