# S4. A deleted sandbox's token opened an imported machine of that name

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

## How it showed

After a fleet had been restored from a backup, the access token of a deleted machine was root in
another tenant's later machine of that name.

## Cause

The token was a name and a first epoch, under a tag made from `ROOST_TOKEN` alone. Epochs begin
again in another fleet. They do in the same fleet too, if its bucket is put back from a copy or a
log is lost.

## Fix

- The tag's key now covers the fleet's identity and its prefix.
- If a machine's name was not generated by E2B's API, and so may be used again, half of the tag also
  covers when the machine was created. The host that a client comes to asks about that, and believes
  the answer for 30 s. Having the owner compare it would have changed the forwarded request, and so
  the fleet's format.
- A machine that is imported into the fleet that it came from begins above the epoch that it was
  exported in, even if its log was lost. That keeps old machine tokens out of it too.

- From format 3, a *machine* token that is made for a machine which exists also carries 24 random bits of
  that machine's birth, and the owner compares them. So it opens no later machine, whatever the bucket loses.

- From format 6, a token for a *free* name reserves that mark, in a tombstone of the name's log. The next birth takes it, whether it is a create, a fork or an import,
  and any tombstone in between carries it on. If the log is lost, so is the reservation, and the next machine has another mark.

We had written that the last case could not be fixed: once the log and the intent record are gone, the bucket is as it was before the machine was made, and there the token must work.
That holds only while making a token leaves the bucket as it was. The evidence forbade, so its loss opened a machine. Now it permits, so its loss shuts one.

A token that was made for a free name before format 6 has no mark, and stays as it was until it expires. `roost fsck` still says to revoke a lost name's tokens, for their sake.
The reservation is a tombstone in a vacant place, which is the model's `AbortBirth`, so the model did not change.

## Tests

`an_access_token_is_good_in_no_other_fleet_nor_in_a_copy_of_its_own`, in `roost-host`, found the
token good in another fleet without the fix.
`linux::e2b::an_access_token_does_not_open_a_later_machine_though_the_bucket_has_forgotten_its_own`
and `recoveries::a_deleted_machines_token_does_not_open_one_that_is_imported_after_its_log_was_lost`
each got 200, and so did
`recoveries::a_machines_token_does_not_open_the_next_of_its_name_though_the_bucket_has_forgotten_it`. The reproduction on real processes now holds.

`recoveries::a_token_for_a_free_name_opens_the_next_machine_and_no_later_one_though_the_bucket_forgets` replaces the script that showed the last case.
`a_reserved_mark_is_shared_by_rivals_and_outlasts_the_tombstones_that_follow_it` follows a reservation through an aborted birth, padding and redaction.

## Cost

Access tokens that earlier builds gave out no longer work, and during an upgrade old and new hosts
refuse each other's. A client gets a new one when it connects. Machine tokens go on working, and have the
mark only if they are made in format 3. It takes 7 bytes a name, so the largest token names about 360 machines
and not 450. An
access token for a machine that was made through Roost's own API costs each host that sees it a call
to the owner every 30 s. A token for a free name costs a listing and a write for that name, and the entry stays for ever.

## Attempts to break it

Made separately from the fix. Reading found no way round for an access token, unless an operator
puts the bucket back and then gives a new machine the generated name of a sandbox that was lost with
it.

The two unit tests in `auth` that were changed only join a fleet first, and assert what they did.
