# W3182. A restored machine said that nothing was lost

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

After a whole restore, a machine that was back at its export had epoch 2, `unbroken_since_epoch` 1 and no `went_back_unix_ms`. An SDK's object of an early epoch
carried on unaware, and one of a later epoch failed every call.

## Cause

Epochs began again at 1, unless a machine token named the machine. Even then they went on only from the export's, which the original may have left far behind.

## Fix

An imported machine's epoch is its export's, plus a million, plus the export's age in seconds. It is marked as having gone back, unless it is a snapshot.
[The decision](../decisions/births.md) has the other options.

## Test

`an_imported_machine_has_its_life_and_a_later_epoch_than_any_client_saw_and_has_gone_back`

## Cost

Epochs are large. As after a crash, E2B's saves of an imported sandbox fail until a `connect`, and a commit to an image fails until two minutes after a save.
