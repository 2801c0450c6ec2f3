# L688. An export that forks had outrun passed for whole

**State:** fixed

**Found by:** a separate test of the fixes to data keys and backups.

**Reproduction:** lost/export-that-gives-up-on-forks-passes-for-whole

## How it showed

A client kept forking a machine and deleting the parent. The export had none of them, and exited with 0.

## Cause

After its last listing, the export only printed what it still missed.

## Fix

A missed item whose tombstone keeps a share for forks fails the export, and is in its notes. One that merely came and went does not, or no export of a busy fleet would succeed.

## Test

`an_export_fails_if_forks_outrun_it_but_not_if_machines_only_come_and_go_or_builds_end`, in `crates/server/backup/src/tests/losses.rs`.

## Cost

The log of each missed item is read once more.
