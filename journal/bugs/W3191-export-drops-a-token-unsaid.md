# W3191. An export dropped a token with no word

**State:** fixed

**Found by:** a separate reading of the exports.

## How it showed

A token named two machines, of which one was left out. After a restore the other's clients got 401.

## Cause

Such a token must be dropped, and nothing reported that.

## Fix

The export names the token and both machines, and keeps that line for the import to print.

## Test

`an_export_names_a_token_that_one_of_its_machines_loses`

## Cost

None.
