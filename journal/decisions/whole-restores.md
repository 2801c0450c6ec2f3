# Restoring a whole fleet

## The problem

A separate test exported and imported a small fleet. Its processes resumed, but projects, tokens, secrets, webhooks and usage
were gone, and usage cannot be made again. Five machines' 714 MiB became 3.08 GiB, because each got its own copy of its image.

## Sharing

A machine may read another log's packs only under a pin, and it has one pin.

| Option | |
| --- | --- |
| Give each parent its log again, with its shares and pins | A deleted parent's name may be taken, or its positions used. A backup does not have the shares. Not built |
| One hidden holder for all shared packs | Everything that uses `base` would keep every deleted parent's pages for ever, against the promise `erased`. Not built |
| A holder that is a tombstone from the start | A pin on a closed share is not allowed. So a machine whose birth a host had aborted could not try again. Not built |
| **A tree of hidden images, called pools, one for each set of readers** | It uses only pins and tombstones that `51536816` knows, so no format changes |

The pools are ordered from the least read to the most, and joined as an elimination tree. All that an item reads is then on one path to a root.
If the sets of readers are nested, as for a family of forks, a pack goes with its last reader. Where they overlap, that takes [empty pools](../bugs/P2220-restored-fleet-keeps-a-deleted-family.md) too.

Pools live while the import runs, and are deleted at its end. To delete one is safe at any time, since an item pins first and then looks, as any fork does. So
hosts can end the pools of an abandoned import by a clock, and two imports need no lock.

Three things were easy to get wrong:

- A deleted image keeps only the packs that the images forked from it name. A pool with an empty snapshot would have let the pool above it be collected
  under living machines. So a pool's snapshot names every pack that is read through it (`Manifest::naming`).
- A pin stays while its birth is on record, and an import's births are the same in every run. A run that pinned one life of a pool, and a rerun that pinned
  another, would have left the first pin for ever. So 24 bits of the birth's nonce come from the pool's.
- Usage goes by the names of packs. A pool's name therefore says which project its packs count for, and a project's volumes cost one more listing.

The first plan had a pool for each log that wrote packs. That kept a pack for as long as any other pack of its log was read.

An emulated Linux machine of the minimal `base` and its four forks took 192.1 MB in their fleet, and 192.1 MB once imported (`linux::restores`).

## Tokens

A token is good because its id is on record, so an export needs only the records of those that stand. A revoked token is on none.

A machine's token also names that machine's life, which an import used to begin anew. To keep the first epoch in the receipt would have
broken the checks that notice an import's lost log. So a machine that is imported with its tokens has the tagged field `kept_life`. It does not get that if
the fleet has seen the life end. A host of `51536816` ignores the field, and refuses those tokens.

The restored fleet gets a new identity. The old one would have kept links and sandboxes' access tokens, but a drill in another bucket could then not be told
from the original, nor its exports.

## What the fleet already has

The fleet's record always wins, even the record of a delete. A token of an exported project is not brought into another project of that name, since it would
open what that one has. Another fleet's usage is kept as that of one host, named for that fleet. Each amount is raised to the export's and never added to, so a rerun counts nothing twice.

## Limits

- A token that was revoked after an export works again in an empty fleet that is restored from that export.
- A token for a machine that had yet to be created does not open that machine.
- The model and the simulator still have no importer. The tests in `backup/src/tests/sharing.rs` kill an import, or delete its pools, at every step.
