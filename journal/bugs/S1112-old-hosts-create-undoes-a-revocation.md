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

`a_rotation_beside_a_host_of_format_6_ends_only_earlier_access_tokens_and_for_good`

## Cost

The bucket has a new kind of object. It has no mark and is not exported, so `roost fsck` finds its damage but not its loss.
To revoke a project's token takes two writes to it and a listing of the project's tokens.
