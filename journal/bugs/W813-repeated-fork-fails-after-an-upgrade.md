# W813. E2B's fork got 409 if it was repeated across an upgrade from format 5

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/repeated-fork-fails-after-an-upgrade

## How it showed

The repeat gave the first fork, and "there is already a machine" for each other.

## Cause

A host of format 5 gave siblings request ids that do not tell their moment, and only ids that do were recognised.

## Fix

A repeat recognises both kinds. Where the id does not tell the moment, it reads the fork's birth.

## Test

`the_linux_data_of_format_5_opens_whole`

## Cost

None.
