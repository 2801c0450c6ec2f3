# P33. An import wrote a sandbox's snapshot into a fleet whose format could not say it

**State:** fixed

**Found by:** a reading of the operator's tools, and confirmed by the test below.

**Attacked:** yes

## How it showed

A sandbox that was made from a snapshot was imported into a fleet below format 3. Its record still named the snapshot, which a host of
the older release cannot decode.

## Cause

Only a create looked at the fleet's format before it wrote `Purpose::SandboxFrom`.

## Fix

Below format 3 the import makes it a plain sandbox, as a create does. A record's other novelty, the mark of a guest that has yet to sync,
was removed already.

## Tests

`an_import_names_a_sandboxs_snapshot_only_in_a_fleet_whose_hosts_can_read_that` failed without the fix.

## Cost

In such a fleet, a list by that snapshot lacks the sandbox.
