# W2221. A restored fleet told a deleted machine's token to try again, for ever

**State:** fixed

**Found by:** a separate test of whole restores, before any release had them.

## How it showed

A token was for the third machine of its name, which was deleted before the export. The restored fleet then got a new machine of that name.
Each request with the token was held for 9 s, and got a retryable 503: "an earlier machine of that name is being deleted". The exported fleet gave 403.

## Cause

An export has no tombstones, so the name's epochs began again, and the token seemed to be for a life that was still to come.
By the code, a token from before format 6, whose life has no mark, would even have opened the new machine of the same epoch.

## Fix

An export leaves out a machine token unless it has all of that token's machines. The token then gets 401.

## Tests

`the_token_of_a_deleted_machine_is_refused_for_good_by_a_restored_fleet`

## Cost

A token for several machines, of which one has been deleted, must be made again for the others. Its text holds their lives, so the export cannot narrow it.
