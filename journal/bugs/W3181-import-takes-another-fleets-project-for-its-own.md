# W3181. An import took another fleet's project for this fleet's

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

One script made a project in two fleets, with one `Idempotency-Key`. After an import of the first fleet's backup, its token opened the second fleet's machines.

## Cause

A project was known by the hash of its request and by its life, and neither has anything of the fleet.

## Fix

An import records the fleet that a project was made in, and two projects are the same only if that is too. This needs nothing new in an export.

## Test

`a_project_that_the_same_request_made_in_another_fleet_gets_none_of_its_tokens`

## Cost

A project that an earlier release imported does not say where it came from. A further import from its first fleet takes it for another, says so, and adds no tokens or webhooks to it.
