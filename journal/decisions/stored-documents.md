# One type for the documents

## The problem

Projects, webhooks, tallies, secrets, data keys, usage and lists of makers are JSON objects that any host replaces on condition. Each had its own read, its own write
and one or more loops of the two. A host dropped the fields that it did not know, so a new field needed a new object. Values that are no objects had a checksum in blanks and tabs.

## What was chosen

`Document<T>` has the envelope, the mark, the revision and `update`. A write carries over the fields that its build does not know.

| option for unknown fields | why not |
| --- | --- |
| `#[serde(flatten)]` on every struct | Serde then buffers each field, which breaks maps with numbers for keys, and it is easy to forget. |
| A new version of the envelope for each field | Every field would wait for a new format. |
| **Compare the stored JSON with what the type makes of it, at each write** | It costs two more parses of a document for each write, and none for a read. Objects within lists are not covered. |

`51536816` still drops unknown fields, so one that must not be lost waits for format 7.

Five writers keep their own sequence over `read` and `write`: a secret's two writes, the quota's batch, the keyring, a host's usage and its tallies. Each holds state between its steps.

## What stays apart

The first guess was that `tallies/` and `sources/` could now join their neighbours. `51536816` reads and writes both where they are, so that would take two ways to read and
write each, and a migration. Tallies are also written by every host that falls behind, and a change of a webhook would have to win against those writes.
`sources/` is now written [once for each project](tokens.md#what-is-left-of-that-in-format-7).

## A planned exit

An exit's last tally could fail, and showed as a gap ([W1611](../bugs/W1611-planned-exit-shows-a-gap.md)).

| option | why not |
| --- | --- |
| Give the last tally longer. | The time grows with the number of hosts that exit together. |
| Have each host append all its events to segments, with a cursor for each webhook. | It writes to the bucket while all is well, and both designs would have to run until the format rose. |
| Put the whole last tally in the object of undelivered events. | Every reader would have to fetch those objects, which can be megabytes. |
| **Name the stale tallies in that object, and let readers ask the lease.** | |
