# W845. `fsck` missed damage to a secret or a project that had not been written since the upgrade

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** wrong/old-documents-never-get-a-checksum

## How it showed

After an upgrade, a bit flipped in an old secret's domain and an old project's record was lost. `fsck` exited with 0, and hosts went by the other domain.

## Cause

Only a write added a checksum and a mark, and most documents are written once.

## Fix

One host lists the documents, and adds what each lacks. It keeps the bytes, and writes on condition of their version. An earlier build drops the checksum when it writes,
so this is repeated when a host has left, and every ten minutes. Damage from before then cannot be told from what was written.

## Test

`damage_to_a_document_that_an_earlier_build_wrote_is_named_once_a_host_has_run`.

## Cost

One host reads each document once, and again after it has changed. Each round takes four or five listings and a read of `fleet.json`.
