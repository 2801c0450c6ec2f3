# H32. An import with read-only keys never ended

**State:** fixed

**Found by:** a tester of the operator's tools.

**Attacked:** yes

## How it showed

`roost import` of a volume, with the keys that the guide suggests for exports, had said nothing after 90 s.

## Cause

Its first write was to a log, and such a write is repeated until its outcome is certain. That suits a host, and not a command.

## Fix

Once the names and the backup have been checked, the import writes and deletes one object under `selftest/`, and fails with the store's
words if it cannot write. It also gives up any write to a log after two minutes. That is no different from being interrupted, so a rerun
finds out whether the write landed.

## Tests

`an_import_whose_writes_are_denied_ends_and_a_rerun_finishes_it` failed without the fix.

## Cost

Two more calls for each run. An import has to be run again after an outage of over two minutes, which a write to a log used to outlast.
