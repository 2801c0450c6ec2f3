# S1112. An old host's create undid a revocation

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** security/old-hosts-create-undoes-a-revocation

## How it showed

A new host revoked a token during an upgrade. After a create through an old host, the token's access tokens outlasted the upgrade.

## Cause

The revocation was noted in the project's record, from which 4f9b157d drops the fields that it does not know.

## Fix

It is noted in `sources/<project>`, which no old host writes. See [the rule](../decisions/tokens.md#what-an-earlier-release-has-derived).

## Test

Its tests went with the code for running beside `4f9b157d`. What is left is tested by `credentials_cross_between_this_build_and_format_7_and_end_with_their_key_on_both`
and `a_token_that_names_no_maker_ends_with_any_key_that_could_have_made_it_and_with_no_later_one`.

## Cost

The bucket has a new kind of object. It has no mark and is not exported, so `roost fsck` finds its damage but not its loss.
To revoke a project's token takes two writes to it and a listing of the project's tokens.
