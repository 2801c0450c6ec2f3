# P2220. A restored fleet kept a deleted family's packs for an unrelated machine

**State:** fixed

**Found by:** a separate test of whole restores, before any release had them.

## How it showed

A probe had two forks. One of them wrote 20 MB to its disk, and had four forks of its own, which were rebooted. That family of five was then deleted.
The exported fleet erased the 20 MB in 4 s. The restored fleet still had it after 330 s, and erased it only once the other two machines had gone. That broke `erased`.

## Cause

Pools are ordered by their number of readers. The rebooted forks no longer read the first parent's memory, so its pool had three readers, and lay below the family's, which had five.
The lower pool named the family's packs for the one machine that read both. A machine's pin on a pool keeps all that the pool names.

## Fix

An item that reads less than its pool names pins an empty pool below that one, which names only what the item reads. A pool's own pin narrows as its forks go.
Hosts now expire an abandoned pool by its record in the index, since an empty one has no packs.

| Option | Outcome |
| --- | --- |
| Order pools by the readers of the log that wrote their packs | Not built. An export of a restored fleet has only the pools' logs, so the fault would return. |
| **An empty pool for each set of shared packs** | Pins and their narrowing are as they were. |

## Tests

`the_packs_of_a_family_go_with_it_though_it_outnumbers_the_readers_of_its_image`

## Cost

An import makes one more hidden image for each such set. Nested families need none. A pool with over 32 pins is kept whole, like any share.
