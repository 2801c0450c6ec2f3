# P680. A fleet could be founded in another's `builds/`

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/fleet-is-founded-in-anothers-builds

## How it showed

A host on `s3://roost/builds` founded a fleet among the records of the one on `s3://roost`.

## Cause

The list of a fleet's folders lacked `builds`.

## Fix

The list has it.

## Test

The end-to-end test of nested prefixes, in `crates/server/cli/tests/e2e/fleet.rs`, tries that folder too.

## Cost

None.
