# H9a. One odd key failed every listing, so that no host could join

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

With an object at `leases//x`, no new host became healthy, and `roost fsck` stopped.

## Cause

`object_store` fails a whole listing for one key that is not a path by its rules. It also drops a
slash at the end of a key, so that `a/` was listed, read and deleted as `a`.

## Fix

The store's client reads listings itself (see L2), and gives keys as they are. Their readers already
skip a key that is not theirs, and `roost fsck` names it. A call for a key that the library would
alter is refused. The empty objects with which consoles mark folders are left out.

## Tests

`odd_keys_are_listed_as_they_are_and_never_stand_for_others` failed with "Encountered object with
invalid path". The reproduction on real processes now holds.

## Cost

None.

## Attempts to break it

Separately from the fix, on real processes, 13 odd keys were put among the leases, logs, index, pins and
snapshots. They had a NUL, control characters, a line break, a space, `..`, XML's special characters and
slashes at the end. A host joined, a machine was served and deleted, and `roost fsck` named each key.
`junk_is_reported_and_keeps_no_host_from_starting` now also has an odd key under `registers/`.
