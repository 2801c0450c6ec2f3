# W932. A whiteout under a link removed nothing

**State:** fixed

**Found by:** a lead from a separate test of images.

## How it showed

With `lib` a link to `usr/lib`, `lib/.wh.a` left the file in the image.

## Cause

A whiteout's path followed no link, though a file's did.

## Fix

It follows the links of the layers below.

## Test

`a_whiteout_removes_only_what_lower_layers_have`.

## Cost

None.
