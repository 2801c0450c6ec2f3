# S11b. An import did not validate settings

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A backup whose record had 1,000 `public_ports` was imported, and left replicas unequal for over a
minute in one run of three.

## Cause

An import verified chunks, and took records as they were.

## Fix

Before it writes anything, an import holds each item to the API's own limits: a machine's name,
settings, labels, environment and service, the sizes of saved memory and of images, and a volume's
size. `--check` does the same.

## Tests

`an_import_writes_nothing_if_a_machine_has_what_the_api_would_refuse`, in `roost-backup`. Without
the fix the import succeeded. There was no reproduction on real processes.

## Cost

None.

## Attempts to break it

Made separately from the fix, by reading only, looking for honest backups that would be refused. The
least memory and volume for Linux, which are new, are not among the limits that an import applies,
so earlier machines still come in.
