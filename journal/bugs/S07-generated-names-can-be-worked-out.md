# S7. A generated name could be worked out from its idempotency key

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Whoever guessed a key such as `job-17` got the name of a customer's public machine from a fleet of
their own.

## Cause

The name was an unkeyed hash of the key and the request.

## Fix

The hash is keyed with the fleet's identity, which has 128 random bits and is told to no client. The
cluster key and `ROOST_TOKEN` would not do, because a repeat must get the same name while they are
being changed.

## Tests

`api::another_fleet_generates_another_name_for_the_same_idempotency_key` got the same name twice
without the fix. The reproduction on real processes now holds.

## Cost

A create that has a key and no name, and is repeated across the upgrade to this build, makes a
second machine.

## Attempts to break it

Made separately from the fix, by reading only. The fleet's identity is in no answer of a host. It is
in the bucket and in backups, whose readers can see the names anyway.
