# P1110. The end of an upgrade cut off the sandboxes of a token that stood

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** promised/upgrade-ends-a-standing-keys-sandboxes

## How it showed

A project's token was rotated during an upgrade. The new token's sandboxes answered 401 when the last old host went.

## Cause

The fix of S846 ended all of a project's credentials that name no source, even those that were given after the revocation.

## Fix

An end has a date, and spares what cannot be so old. See [the rule](../decisions/tokens.md#what-an-earlier-release-has-derived).

## Test

Its tests went with the code for running beside `4f9b157d`. What is left is tested by `credentials_cross_between_this_build_and_format_7_and_end_with_their_key_on_both`
and `a_token_that_names_no_maker_ends_with_any_key_that_could_have_made_it_and_with_no_later_one`.

## Cost

A program whose sandbox is older than the revocation must still `connect` again, since its access token is the one that the revoked token had.
