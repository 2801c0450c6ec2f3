# P535. A new token for the operator ended tenants' links

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/rotating-the-operators-token-ends-tenants-links

## How it showed

After a rotation of `ROOST_TOKEN`, a project's token worked and its link got 401.

## Cause

Every link was signed with a key that is made from the operator's token.

## Fix

A link that another token makes is proved with a data key.

## Test

`a_new_token_for_the_operator_ends_only_the_operators_links`

## Cost

A request with such a link's cookie takes one decryption. The link ends if the data keys are lost.
