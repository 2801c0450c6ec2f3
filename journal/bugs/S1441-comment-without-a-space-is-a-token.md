# S1441. A comment with no space after its `#` was taken for a token

**State:** fixed

**Found by:** a separate test of the fix of W1331.

**Reproduction:** security/comment-without-a-space-is-still-a-token

## How it showed

With `ROOST_TOKEN_ALSO= #none`, the text `#none` worked as the operator's token.

## Cause

The guard looked only for `#` as a whole word.

## Fix

As in a shell, any word that begins with `#` is a comment. That goes for the first word too, since systemd drops the space before it.

## Test

`a_comment_is_not_taken_for_a_secret_or_a_part_of_one`

## Cost

A token that really begins with `#` must be rotated before the upgrade.
