# S1113. An old host that joined revived access tokens that had ended

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** security/old-host-revives-revoked-access-tokens

## How it showed

An access token that had ended with its token worked again, at new hosts too, once a host of 4f9b157d had joined.

## Cause

Beside an old host, new hosts accepted every credential that names no source.

## Fix

An end that has taken effect is stored, and is never undone. A `connect` to such a sandbox gets a token that names its source. See [the rule](../decisions/tokens.md#what-an-earlier-release-has-derived).

## Test

`a_rotation_beside_a_host_of_format_6_ends_only_earlier_access_tokens_and_for_good` and
`a_roll_back_revives_nothing_and_what_it_derives_ends_with_a_later_key`

## Cost

A new host reads the project's list during an upgrade too. The old host itself still accepts the ended token, and refuses the new one.
