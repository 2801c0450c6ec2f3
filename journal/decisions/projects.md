# Projects, quotas and usage

## The problem

The only token that could create a machine could also delete everyone's. A fleet has no leader to say whose a thing is, or to
count what a project has, and every host's replica may lag. A request may gain no bucket call or gossip row from any of this.

Unless a figure is given, the options that lost were weighed on paper.

## Whose a thing is

| option | what is wrong with it |
| --- | --- |
| the first host looks in its replica | When a name has passed to another project, a lagging host lets the old one in and shuts the new one out. |
| the first host asks the owner, and then pins the machine's life | Every request makes a second round trip. |
| **the request carries its project, and the owner compares it** | A forwarded request is 16 bytes longer. |

No handler checks a project. Its extractor gives it a `Node` that is confined to one, and that puts the project into
every command, list, name and idempotency key. A handler that takes the plain `Call` is the operator's alone.

Volumes, images and tokens are stored as `project__name`. A separator that is legal in a DNS label would have given an existing
volume such as `acme--data` to a project, and shortened names. With this one, logs, collection, `fsck` and backups needed no change.
The replica keeps a name's length in one byte, which leaves 60 characters for a project's.

A project is known by its name and not by a random id, so an import needs no project records. In return, a delete must revoke every
token before the name comes free, and a token that is made meanwhile revokes itself.

## A project's life

That was not enough: [creates, secrets and tokens all crossed into the next project of a name](../bugs/S530-next-project-inherits.md).

| option | what is wrong with it |
| --- | --- |
| a random id in every token, request and stored name | Hosts of the last release compare a hash of the name, and an import could not rejoin its project. |
| every create reserves in the project's record | A project with no quota would fall from 605 creates a second to 139. |
| a create looks again afterwards, and undoes itself | A host that dies in between leaves the machine behind. |
| the delete asks every host | A dead host may have made a machine that no other has heard of. |
| close first, and reopen if anything is left | A delete that dies leaves a project in use closed. |
| **the delete marks the record and lists the index, and a create takes the mark off** | A create reads the record once more, and a delete lists the whole index. |

The life is the date at which the name was last freed. The record had that already, and the last release keeps it when it rewrites one.

Lists and requests check a token against the replica alone, so a used name also waits until every host must refuse the old tokens. A fixed
wait would have broken scripts that delete a project and make it again, so hosts are asked, and the 50 s pass only if one does not answer.

A first version refused the operator's forks by comparing dates. That was needless, since a fork's parent is found alive after its project is read.

## Quotas

| option | passes a quota by | what else |
| --- | --- | --- |
| count the replica, and this host's calls under way | all that other hosts make within gossip's lag; in a partition, up to the quota for each side | no bucket call |
| a marker for each machine, written and then listed | nothing | a listing of every machine for each create, and racing calls refuse each other |
| a counter, changed by conditional writes | nothing | a crash between a delete and its decrement leaks room for good |
| **a ledger of names, changed by conditional writes** | nothing | hosts take turns, and it grows with the project |

The ledger errs on the high side, and is corrected from the logs when a host finds no room. So deletes, timeouts and failed creates
need not write to it. A reservation whose call never ends expires after 60 s. A birth that lands later than that can pass the
quota, until the next create finds it in the replica. A longer time would keep room from a project after each crash.

Storage counts what is stored and not the sizes of root disks, since a thousand forks of one disk store it once. That cannot be a hard
limit without failing a guest's writes or its saves. Volumes count at their sizes.

## Usage

Each host adds to one object under its own name every 15 s, so hosts do not contend, and a reader fetches only those that have
changed. An object for each project would have been written by every host. Sampling once a second puts nothing on a wake's path, and is right on
average. It misses the processor time of a guest's last second before a sleep.

What machines store is [counted by name](usage.md). Shared packs are keyed by
their commits and not by the share that a fork came from, since two shares of one parent have most of their packs in common.

## Measured

Three hosts of a development build shared three cores of a busy computer. The bucket added 10 ms to a read and 20 ms to a write.
Each token had a probe of its own, on one host, and was sent through another. They took turns at random, and every answer was checked.

| median, in each of three runs | operator's token | machine token | project's token |
| --- | --- | --- | --- |
| a warm wake, of 150, in ms | 1.75, 1.89, 1.81 | 1.86, 1.95, 1.93 | 1.76, 1.94, 1.85 |
| the same, of 100, in an earlier fleet | 1.81, 1.77, 2.08 | | 1.87, 1.82, 2.09 |
| a request to an awake probe, of 3,000, in µs | 346, 312, 265 | 364, 330, 281 | 375, 343, 288 |

So a project's token costs about 28 µs more than the operator's, of which a machine token costs 17. That is 1.5% of the quickest wake that
there is. The wakes themselves differed by 0.6% to 3.8%, with a median of 2.4%. No row was written during the earlier fleet's runs. While it answered
10,000 of a project's requests it made 16 calls to the bucket, and in as long an idle time 13.

| one run | operator | project with no quota | project with quotas |
| --- | --- | --- | --- |
| one create, median of 21 | 43 ms | 71 ms | 161 ms |
| creates a second, 900 from 90 clients | 661 | 605 | 139 |
| one call for 300 forks | 558 ms | 505 ms | 614 ms |

Of 600 creates from 150 clients against a quota of 200, exactly 200 got 201 and 400 got 429, the slowest in 0.9 s.

## What is left

- The usage records of names that no host has any more are never merged.
- The audit log is each host's own log. Roost does not keep it in the bucket.
- A build's processor time, uploads and cached steps count towards no usage or quota.
