# Sets of forks

A fork by `count` is many births, and its host may die between any two. Nothing was held between them, and each repeat judged by the
present: by the parent's size, by the replica's free slots, and by whether the first fork lived. H800, W806 to W808 and W812 to W814 came of that.

The rule is now that repeats come to an end, with one set of one moment, or with a final error that names the forks which exist.

## Keeping the moment

| Option | Why not |
| --- | --- |
| Forks of a set never remove their pins | Every parent would keep a moment for each set, however long ago that was finished. |
| They keep them for a fixed time | A repeat would have a time limit, which nothing else has. |
| The call writes an object that holds the share, and deletes it at the end | A crash leaves it behind, and earlier builds would never remove it. |
| A mark on the first fork, which the call clears at the end | It needs a new command, and the mark goes if that one fork is deleted. |
| **Every fork names the last, which is made after all the others** | Chosen. The last birth is itself the news that the set is whole, so nothing has to be cleared. |

Only the last was built. It costs one more birth in turn. Three forks took 0.65 s against 0.4 s, twice each, though the new build was not optimised.

## Finding what exists

The command line always sends a key, so any call may be a repeat. Reading a thousand logs for each would use up the budget for lookups. But
the first fork is born before any other, and a deleted name keeps its log. So one read shows that a call is new. Otherwise the replica says
where to look, and the remaining names are read only if no moment has been found, or before a final error.

## Errors

An attempt that has made forks and then meets a full fleet cannot be mended, which argues for a final error at once. But a refusal
promises that its request had no effect. So that attempt gets 502, with the names, and its repeat gets the final error.

## Two moments

A repeat may find every fork deleted while an earlier attempt is still making more. It then begins afresh, and the names hold forks of two
moments. The simulator came upon this within 13 seeds, by deleting the first fork just after its birth. To prevent it, every repeat that finds
a tombstone would have to outwait births that may be on their way, and no time bounds those. So the call ends with a 409 that names
them all. No answer ever gives them as one set.
