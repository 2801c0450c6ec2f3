# P941. A template that was ordered on an older host failed on a new one

**State:** fixed

**Found by:** a separate test of upgrades.

**Reproduction:** promised/template-ordered-on-an-old-host-fails

## How it showed

In a mixed fleet, the only build of a name ran all its steps, and then failed with "a build that began later has taken its name".

## Cause

A build got its bids only when it was ordered, and `4f9b157d` makes none.

## Fix

The host that starts such a build makes its bids. Among the builds of its name, it counts as having begun then.

## Test

`a_build_that_was_ordered_on_an_older_release_gets_its_name`.

## Cost

None.
