# W1331. A space after the bucket's prefix founded a second fleet

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/space-after-the-prefix-founds-another-fleet

## How it showed

`roost doctor` passed, and the host was healthy and gave 404 for every machine.
A search for the same mistake found two more. `ROOST_TOKEN_ALSO= # none` made the comment a token. A byte order mark or an indent hid a certificate in a PEM file.

## Cause

Files of settings keep spaces and comments in a value, and any text was taken for a prefix or a token.

## Fix

No host, import or build founds a fleet under a prefix with a space around a part, or a comment, and `roost doctor` says so. To trim it would have hidden a fleet that lives there, which still opens.
A token or a bucket's key with `#` as a word is refused. PEM files are read without byte order marks and indents.

## Test

`a_stray_space_or_comment_in_the_prefix_founds_no_fleet_but_one_that_is_there_opens`,
`a_comment_is_not_taken_for_a_secret_or_a_part_of_one`,
`no_certificate_is_lost_to_a_byte_order_mark_or_an_indent`

## Cost

A token that really has `#` as a word must be rotated before the upgrade.
