# S533. A machine token was handed out as its sandbox's traffic token

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** security/traffic-token-deletes-its-sandbox

## How it showed

Whoever was given the traffic token ran commands as root, and deleted the sandbox.

## Cause

`Tokens::derive` gave a machine token back for both kinds, since a derived one would have outlived it.

## Fix

The traffic token is derived, and names the machine token as its source.

## Test

`a_sandboxs_tokens_and_signed_urls_do_no_more_and_last_no_longer_than_the_key_that_fetched_them`

## Cost

None was found.
