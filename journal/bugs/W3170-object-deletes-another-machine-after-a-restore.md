# W3170. After a restore, an SDK's object deleted another machine of its name

**State:** fixed

**Found by:** a separate test of the fixes to `a353ee4d`.

## How it showed

A machine was made after the last export, and the fleet was restored. Its object then worked on a new machine of the name, or on an earlier one from the export, and `delete` deleted that.

## Cause

The SDKs counted on a name's epochs only rising, and compared only a life's first epoch. A name that the export lacks begins at epoch 1 again.

## Fix

An object learns its whole life from a status, at the latest before its first call. It sends that as `Roost-If-Life`, and compares every status with it.
A host answers 503 if it has an earlier life, so the object then reads the status. An earlier life in a later epoch has come from an export, and that is `NotFound`.
One in an earlier epoch may be on its way out, so the call fails with 503. [W3171](W3171-unused-object-takes-another-machine.md) is what remains.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`.
A proxy there sends a name's calls to another machine, as a restore does. Both were seen to fail without the fix.

## Cost

An object from a create, a fork or a list reads the status once. Hosts of `a353ee4d` ignore the header.
