# W3189. Machines that were imported by name lost their tokens

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

Some machines were imported by name, and then the whole export. The import said that the fleet had its tokens, but those machines' got 403, or 503 for ever.

## Cause

A machine kept its life only if the same run brought a token for it.

## Fix

It keeps its life whenever its name has had no later one in the fleet. If it has, the import names each token that does not open it.

## Test

`an_imported_machine_has_its_life_and_a_later_epoch_than_any_client_saw_and_has_gone_back`

## Cost

None.
