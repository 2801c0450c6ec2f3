# L564. An earlier build replaced a later one's image, or brought a deleted image back

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** lost/earlier-build-replaces-a-later-image

**Reproduction:** lost/dead-hosts-build-undoes-later-tags

**Reproduction:** wrong/deleted-image-comes-back

## How it showed

A build was interrupted, corrected and run again. The first then ended, and deleted the corrected image. A dead host's build did the same when a list found it. `image rm` stopped only the last of two builds.

## Cause

A build replaced whatever had its name, and nothing put builds and deletes in an order.

## Fix

[Each name has a list of bids](../decisions/image-builds.md#which-build-gets-a-name), and its log shuts out a build that has lost its bid.

## Test

`a_name_never_goes_back_to_a_build_that_began_before_its_last_replace_or_delete`, `an_earlier_build_gets_the_names_that_no_later_build_has_taken` and `a_build_that_an_older_release_left_naming_fills_its_gap_and_replaces_nothing`.

## Cost

A build or a tag makes about six more small calls to the bucket for each name, and each name keeps one more small object. Images and tombstones have one more ignorable field.
