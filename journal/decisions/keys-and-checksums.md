# Data keys in backups, and documents' checksums

Testers found that restores lost encrypted values, and that no tool noticed damage outside the logs. The build before had to go on reading and
rewriting the same objects, so the format could not rise.

## Keys

A key may be in `secrets/keys` once for each salt, which the build before also reads. Two optional fields were added, and it drops both when it
rewrites the object. Each is therefore designed so that its absence is safe.

| Question | Options | Choice |
| --- | --- | --- |
| Which key encrypts? | The last one; the last with the fleet's salt; a mark | A mark. The salt does not tell after a restore into the same fleet, or once a host has wrapped the key again. With no mark, a host makes a new key, which also mends fleets that were restored wrongly. |
| What does an import add? | Only unknown ids; every wrap; every wrap of a key that the hosts cannot open | The last. The first was the bug. A plain union was the first plan, but it brings back a wrap under a cluster key that a rotation has retired. So a host records which keys it opened, and with which cluster key. |
| What if a key is lost? | Refuse the machine; copy it and fail | Copy it, and exit with 1. To refuse would lose its disks too. |

## Checksums

| Where | Why not, or why |
| --- | --- |
| Beside `v1` | The build before allows one key there. |
| In a second object | Two writes are not atomic, and the build before would leave it stale. |
| A last field, over the bytes | Chosen. The build before drops it when it rewrites, so it is never stale. A flip in the field's name hides the checksum, but leaves the value whole. |

Builds store lists and strings, which have no place for a field. Whitespace is all that may follow those, so their checksum is written in it.

A deleted project could have been found from its machines. But a restored fleet rightly has machines whose project is yet to be created, and
nothing refers to a secret or a webhook. So a document leaves an empty mark when it is first written. If a host dies between the two writes,
that document has no mark, and its loss would go unnoticed.

A catalog is positional, and a new version would keep the build before from restoring it. So what an export has to add is in `notes/`.
