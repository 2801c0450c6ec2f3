# L675. An export had neither a fork nor its deleted parent

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** lost/export-leaves-out-a-fork-and-its-parent

## How it showed

A machine was forked and deleted during an export, which had neither and exited with 0.

## Cause

The fleet was listed once, and a name that was gone by its turn was passed over.

## Fix

The export lists the index again and copies what is new, until nothing new was gone by its turn. After eight listings it names what it still misses. A chosen name that is gone fails the export.

## Test

`an_export_has_the_fork_of_a_machine_that_is_deleted_before_its_turn_or_else_fails`, in `crates/server/backup/src/tests/losses.rs`.

## Cost

An export of everything lists the index at least twice.
