# W565. A tag was missing while it passed to a new image

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** wrong/template-is-missing-while-it-is-rebuilt

## How it showed

A read of a template's tags got 404 during a rebuild. So did a call that assigned tags, and a template's delete got 204 and left the tag.

## Cause

Lists did not wait for a name that was moving, and a second move could begin between a reader's last two looks.

## Fix

The log's last entry says whether its name is moving, and every reader waits while it does. A tag reads its source once. A delete goes by names and bids, and not only by ready images.

## Test

`a_name_never_goes_back_to_a_build_that_began_before_its_last_replace_or_delete`, which also checks that a name is never free while it is only replaced, and `a_tag_that_is_moving_is_waited_for_and_a_pinned_build_is_that_build`.

## Cost

A list waits for a move, and gets 503 if that takes too long.
