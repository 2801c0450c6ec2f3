# The fleet record, and changing formats

## The problem

Nothing in the bucket said whose it was. A host with another cluster key took a lease, could not hear its peers, reported
that it was healthy, and with enough others like it revoked the real fleet's leases. A host with other formats did the same,
and its machines answered 503. Each object had a version, but a mismatch was found one object at a time, after the host had joined.

## The key

| option | why not |
| --- | --- |
| A fingerprint in each lease | A fleet that has stopped has no lease to compare with, and a host would have to trust a listing. |
| One fingerprint, matched against any of a host's keys | It admits a host that skipped the first pass of a rotation, which the others cannot hear: the same fault again. |
| **The keys of the host that started last** | Chosen. The next host must accept that one's sending key, and be accepted by it. A rotation needs no new step. |

It does not see a pass that was begun and not finished, since it compares with one host and not with all. For that reason a
running host never exits over the record's keys: one mistaken restart would stop the whole fleet.

A lost key is replaced by a command, `roost fleet set-key`, and not by a flag of the host. A flag stays in a unit file, and
would switch the check off for good.

The peers' keys are derived from the fleet's identity. That alone was not enough: the likeliest way for two fleets to meet is a copy
of a prefix, which has the same identity, and leases that give the original's addresses. So the prefix goes into the keys too. The bucket's
name does not, because one bucket can have several names, and hosts that used different ones would be deaf to each other.

## The format

| option | why not |
| --- | --- |
| Each connection negotiates a version | It does nothing for stored objects, whose reader is not known when they are written. |
| Encodings that tolerate new fields, such as protobuf | An old host that rewrites a record drops what it does not know. |
| The operator raises the format by a command | A fleet whose operator forgets is refused two releases later. |
| **One number for the fleet, raised when every lease allows** | Chosen. `--max-format` gives the operator the choice back. |

To close the race with an old host that is starting, every host could write the record as it starts. But then 400 hosts that
start together would contend for one conditional write. With the `raising` flag a start only reads, except during an upgrade.

The raise trusts the union of one listing and gossip's members to name every lease. If both omit an old host, it stays in a fleet
that is ahead of it, and refuses each object that it cannot read, as before.

## Testing it

An upgrade test needs two formats, and a difference that exists only in tests would prove nothing. Format 2 has two small real
changes, one stored and one sent, and `--max-format 1` refuses them when it reads as well as when it writes.

Hand-written samples cover the variants that their author thought of. The fixtures' samples are made from each type's
`Deserialize` instead. `serde-reflection` does something similar, but was not tried: by its documentation each nested enum must be traced
by name, and most of ours are private. A manifest checks itself as it is read, and rejects such a sample, so manifests are held only by the committed buckets.
