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

`a_rotation_beside_a_host_of_format_6_ends_only_earlier_access_tokens_and_for_good` and
`a_rotation_beside_an_old_host_ends_only_what_came_before_it_whoever_revokes`

## Cost

A program whose sandbox is older than the revocation must still `connect` again, since its access token is the one that the revoked token had.
