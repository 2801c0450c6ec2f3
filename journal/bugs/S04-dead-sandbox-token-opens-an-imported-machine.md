# S4. A deleted sandbox's token opened an imported machine of that name

**State:** partly fixed

## How it showed

After a fleet had been restored from a backup, the access token of a deleted machine was root in
another tenant's later machine of that name.

## Cause

The token was a name and a first epoch, under a tag made from `ROOST_TOKEN` alone. Epochs begin
again in another fleet. They also began again when a machine was imported into its own fleet after
its log had been lost, which revived machine tokens too.

## Fix

- The tag's key now covers the fleet's identity and its prefix.
- A machine that is imported into the fleet that it came from begins above the epoch that it was
  exported in.

**What is left.** Within one fleet a life is still only an epoch. If the bucket forgets a name's
epochs, because it is put back from a copy or a lost log's intent record is deleted by hand, a
machine that is then *created* under that name repeats an earlier life, and that life's tokens open
it. Generated names are not used again. To close this, the owner would have to compare something
random from the birth, which changes the tokens and the forwarded request.

## Tests

`an_access_token_is_good_in_no_other_fleet_nor_in_a_copy_of_its_own`, in `roost-host`, found the
token good in another fleet without the fix.
`recoveries::a_deleted_machines_token_does_not_open_one_that_is_imported_after_its_log_was_lost` got
200. The reproduction on real processes now holds.

## Cost

Access tokens that earlier builds gave out no longer work, and during an upgrade old and new hosts
refuse each other's. A client gets a new one when it connects. Machine tokens are not affected.
