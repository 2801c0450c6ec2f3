# W140. `roost image import --url` wrote to another fleet, and exited with 0

**State:** fixed

## How it showed

With a `roost dev` running, an image that was meant for the fleet at `--url` landed in the development fleet.

## Cause

Making an image needs only a bucket, so the command never looked at `--url`, nor at the token that tells several development fleets apart.

## Fix

The command finds its fleet as every other command does. A URL that is no `roost dev`'s needs `--bucket`. With both, the identity in `GET /v1/hosts` must be the bucket's. If no host answers there, as before a fleet's first start, the bucket that was named is used.

## Tests

`an_image_goes_to_no_other_fleet_than_the_one_that_is_named`.
