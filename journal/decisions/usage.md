# Usage is counted by name, and the log decides

## The problem

No move, restart or rescue may change a figure of usage. Two designs broke that.

1. **A sum for each host and project** could not follow a machine that moved (W207, W542).
2. **Each host's 512 largest machines, and a sum for the rest,** left a reader to guess which machines a sum covered. Each guess was wrong
   somewhere (W549, W1010, W1014). It also let the replica say which machines lived, though that is only a hint (W1011, W1012, W1013).

## The options

| Option | Why not |
| --- | --- |
| Sums, with a note of each machine that has come or gone | A host that crashes leaves no note, and what forks share cannot be taken out of a sum. |
| Bytes in the row | Each sleep would write a row, which is 10,000 a second. |
| An object for each project and host | A host would write each of them every 15 s. |
| Reading every log | It is exact, and takes at least two calls for each machine. |
| Lists of all machines, as a cache of the logs | This was chosen. |

## The design

A figure is a sum over names, and each name counts once, for what its log said at one position. No host is part of that definition, so a move
cannot change it. Each incarnation lists its machines under `holdings/`, each with its position and epoch. `Holders::settle` has the few cases in
which a row and an entry are enough. In any other, the reader reads the log, and if it runs out of time it refuses.

So the tidying of lists decides only how many logs are read. The simulator deletes and damages lists, and no figure changes.

## What it costs

We had guessed that lists of 2.4 million machines would take 250 MB. That was JSON, with a project and a holder in each entry. In postcard an entry
with a name of 20 characters takes under 40 bytes, so they take about 90 MB, and what forks share. The capped lists took about 35 MB. A reader fetches
only lists that have changed, for quotas at most every 30 s at that size, and decodes only the project that it was asked about. These figures are worked
out, and were not measured on a fleet.

A host writes up to three objects every 15 s, where it wrote one. One host of the fleet makes two listings every 15 s. A wake does nothing for any of it.

## What is left

- Nobody lists a machine that was imported, or was released by the last release, until a host takes it. Each reader reads its log once.
- Hosts of the last release list nothing. If they have more of a project's machines than can be read in 30 s, new hosts refuse its usage until the upgrade
  has gone further. Past 2,048, quotas go by those hosts' sums, as those hosts themselves do.
- A copy can lag, if the last release wrote the record or a host crashed between the two writes. If the record is damaged before the next
  round has copied it, the difference is lost.
