# Tagged fields, and the end of formats 1 to 4

## The problem

A record was plain postcard with one version byte, so any new field meant a new format and a second copy of every type around it. Nobody paid that.
`keeps_running` travelled as a digit of the entry's footer, "unsynced" doubled the variants of `DeviceState`, and an import's date is kept in a host's name.
Formats 1 to 5 had 14 gates in 17 files, and no release had any of them. Several changes that were about to be made all needed fields at once.

## Options

None of the losers was built. They lost on reading, so they have no numbers.

| Option | Why not, or why |
| --- | --- |
| A self-describing encoding, such as CBOR or protobuf | Every type in a record would be declared again, and manifests are most of its bytes. Neither knows a field that a reader must not ignore. |
| One list of extensions at the end of a record | A field of a snapshot would have to say which of 65 snapshots it belongs to, and a snapshot also travels alone, in a fork's call. |
| A field `extras` in each struct | It needs the least machinery. But every use would say which format a field came in, for ever. |
| **A list at the end of each struct, behind a macro** | Chosen. A field is one line, and reads like any other. |

A tag is the field's name and not a number. Two people cannot pick the same one by accident, and the error for an unknown required field can name it.
That costs the name's length and three bytes, only while the field is set. An empty list costs one byte, so a sleeping machine's record grew by four: for the machine, its profile, its snapshot and its terms of resuming.

Serde cannot tell a nested struct which version the outermost value has, and postcard drops the text of a custom error. Both go through a thread-local. A seed threaded by hand would have meant writing the `Deserialize` of every enclosing type.

## What we had not seen at first

- **A host can hold a field before it has heard that the format has risen.** It reads `fleet.json` every 2 s, and may take over a machine in between. It would then have had to write a required field in format 5.
  So reading anything of format 6 advances the reader. Only a host that has seen the rise writes such bytes.
- **A snapshot is in a call too,** so format 5's frozen types serve the call that makes a fork.
- **An old host forwards calls after its lease has ended** ([P47](../bugs/P47-format-rises-under-a-leaving-host.md)). Format 6 changes the version byte of every answer, so that would have hit every call and not only long saves. A call is therefore answered in its own format.
- **An old host clears `raising` only at its own newest format.** A stopped fleet is therefore raised one format at a time. A jump from 2 to 5 could pass over a starting host that reads 3.

## Why a repeated create made a second machine

A repeat finds its machine by name, and a generated name follows from a hash of the request. Between formats 2 and 3 both steps changed: [S7](../bugs/S07-generated-names-can-be-worked-out.md) keyed the name with the fleet's identity,
and a create began to hash the client's own fields and not the settings that came of them. Both were right, and neither was seen as a change of format. The hash is positional, so any new field of a request would have done the same.
It is now listed among the things that are stored, one test pins its results, and another repeats each call across two real builds. Keys from format 2 stay unknown, since their names could be guessed.

## Fixtures while a format is open

Samples are made from the types, so one new variant rewrites every later line of a file. With several people adding variants, committed bytes of format 6 would only have made conflicts.
An open format has none, and must read what it writes. Format 5's bytes must still be read, and come out the same. The price is that nothing pins a tagged field's name or type until the format is frozen. From then on each field has lines of its own, so a new one changes no others.

## Data from real builds

An image is some 170 MiB, which is too much to commit. So `scripts/old-build` builds the old commits, and the tests have those make their data afresh. The gate does it for format 5, and a named stage for 2 to 4.

## Random faults at format 5, and across the rise

A required field in an entry of format 5 ends the host, and no random seed runs at that format. So we tried them once, with a change to the simulator that was not kept.
With every host held to format 5, 180 seeds passed. With only the first hosts held, so that the nemesis upgraded them by replacing them, 336 of 340 passed; the format rose in 18 of the 60 that we looked into.
In the other four an old host had lost its lease, the format rose, and the record rightly refused it a new one. A real host then exits, which the simulator does not model. That is what a lasting test needs first.
