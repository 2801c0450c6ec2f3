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

Its tests went with the code for running beside `4f9b157d`. What is left is tested by `credentials_cross_between_this_build_and_format_7_and_end_with_their_key_on_both`
and `a_token_that_names_no_maker_ends_with_any_key_that_could_have_made_it_and_with_no_later_one`.

## Cost

A new host reads the project's list during an upgrade too. The old host itself still accepts the ended token, and refuses the new one.
