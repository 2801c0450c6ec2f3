# S846. Tokens that were derived before the upgrade outlived the token that made them

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** security/old-builds-tokens-outlive-their-source

## How it showed

A machine token and a sandbox's access token from 4f9b157d still worked after their project's token was revoked.

## Cause

They name no source, so hosts accepted them for ever.

## Fix

They [end with the first of the project's tokens that could have made them](../decisions/tokens.md#what-an-earlier-release-has-derived).
That page also says which cases cannot be told apart.

## Test

Its tests went with the code for running beside `4f9b157d`. What is left is tested by `credentials_cross_between_this_build_and_format_7_and_end_with_their_key_on_both`
and `a_token_that_names_no_maker_ends_with_any_key_that_could_have_made_it_and_with_no_later_one`.

## Cost

One old token's end also ends what the project's other old tokens had derived, and what the operator had fetched for its sandboxes.
A host reads a project's list every 20 s while such requests come, and goes through its members and the listed tokens at each. A revocation reads
the token's log and writes that list first.
