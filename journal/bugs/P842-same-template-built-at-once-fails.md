# P842. Of several builds of one name that ran at once, the earlier ones failed

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** promised/same-template-built-at-once-fails

## How it showed

Four workers built the same template, and some got a `BuildException`.

## Cause

The fix of L564 failed every build that a later one had overtaken.

## Fix

Such a build [counts as made and replaced](../decisions/image-builds.md#which-build-gets-a-name), once the later one is ready.

## Test

`an_overtaken_build_is_ready_only_once_its_name_has_the_later_image_and_a_delete_stops_it`, and the seeded histories.

## Cost

An overtaken build runs to its end.
