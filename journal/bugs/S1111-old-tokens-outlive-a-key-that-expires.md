# S1111. Old credentials outlived a token that expired after the upgrade

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** security/old-tokens-outlive-a-key-that-expires

## How it showed

An access token and a machine token from 4f9b157d went on working after their token had expired, if neither was used in between.

## Cause

The list of possible sources was made at the first use, and left out the tokens that had expired by then.

## Fix

An expiry counts like a revocation, and its date is noted before the token is collected. See [the rule](../decisions/tokens.md#what-an-earlier-release-has-derived).

## Test

`an_expiry_before_the_first_list_counts_whether_or_not_the_key_has_been_collected`

## Cost

To collect any of a project's tokens takes one more read of its log, and one more read and write if it is for the whole project.
