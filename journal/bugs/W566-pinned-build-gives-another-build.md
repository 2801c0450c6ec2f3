# W566. A sandbox of one build's id was made from another build

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** wrong/pinned-build-gives-another-build

## How it showed

While the default tag moved, creates from `app:BUILD_ID` got 201 and the other build.

## Cause

The id was turned into a tag, which was then read again.

## Fix

The create compares the build in the very record that it starts from, and looks for another tag if that one has moved on.

## Test

`a_tag_that_is_moving_is_waited_for_and_a_pinned_build_is_that_build`.

## Cost

None.
