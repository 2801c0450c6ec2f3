# W49. `roost image import` made an image from a tar file that was cut short

**State:** fixed

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

A tar file that ended between two members, or inside a header, gave a ready image that lacked every later file. A pipe from a `docker export` that fails ends so.

## Cause

GNU tar takes the end of its input for the end of the archive, and so did the pass that reads attributes.

## Fix

That pass demands the block of zeros that ends an archive.

## Tests

`what_cannot_become_an_image_gets_a_clear_error_and_leaves_the_name_free` has such a cut, and failed with it without the fix.

## Cost

An archive from a program that writes no end is refused.
