# S4. A deleted sandbox's token opened an imported machine of that name

**State:** partly fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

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

**What is left cannot be fixed.** A token that is made for a free name is good for the next machine to take
it. If that machine is made, and the bucket then loses its log, and its intent record is deleted by hand, the
bucket is exactly as it was before the machine was made. No host can tell the two apart, and in one of them the
token must work. Any further record of the birth could be lost or deleted likewise. Until it is deleted, the
intent record is that record, and keeps the name from being used. `roost fsck` says to revoke the name's tokens first.

## Tests

`an_access_token_is_good_in_no_other_fleet_nor_in_a_copy_of_its_own`, in `roost-host`, found the
token good in another fleet without the fix.
`linux::e2b::an_access_token_does_not_open_a_later_machine_though_the_bucket_has_forgotten_its_own`
and `recoveries::a_deleted_machines_token_does_not_open_one_that_is_imported_after_its_log_was_lost`
each got 200, and so did
`recoveries::a_machines_token_does_not_open_the_next_of_its_name_though_the_bucket_has_forgotten_it`. The reproduction on real processes now holds.

## Cost

Access tokens that earlier builds gave out no longer work, and during an upgrade old and new hosts
refuse each other's. A client gets a new one when it connects. Machine tokens go on working, and have the
mark only if they are made in format 3. It takes 7 bytes a name, so the largest token names about 360 machines
and not 450. An
access token for a machine that was made through Roost's own API costs each host that sees it a call
to the owner every 30 s.

## Attempts to break it

Made separately from the fix. Reading found no way round for an access token, unless an operator
puts the bucket back and then gives a new machine the generated name of a sandbox that was lost with
it.

What is left for a token that is made before its machine is staged by
`testing/blackbox/known-bugs/S04-machine-token-outlives-a-lost-log.py`.

The two unit tests in `auth` that were changed only join a fleet first, and assert what they did.

## Known issue

If a token was made before its machine, and that machine's log is lost and its intent record is deleted by hand, the
token opens the next machine of that name. No fix is possible, since the bucket is then as it was before the machine was
made.

Shown by `testing/blackbox/known-bugs/S04-machine-token-outlives-a-lost-log.py`.
