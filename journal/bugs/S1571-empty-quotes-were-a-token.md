# S1571. Two empty quotes were the operator's token

**State:** fixed

**Found by:** a separate test of the fix of S1441.

**Reproduction:** security/empty-quotes-are-the-operators-token

## How it showed

Docker's `--env-file` keeps the quotes of `ROOST_TOKEN_ALSO=""`. Those two characters then worked as the operator's token.

## Cause

Any text that was not empty was a token.

## Fix

A secret that is only quotes, spaces and semicolons is empty, as it is for a shell or systemd. Quotes around a real token are kept, since its clients may have them too.

## Test

`empty_quotes_are_no_token`

## Cost

None.
