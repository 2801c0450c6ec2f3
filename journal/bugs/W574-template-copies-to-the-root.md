# W574. A template copied to `/`, though its commands start at home

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** wrong/template-copies-to-the-root

## How it showed

After a copy of `app.py` to `.`, a sandbox's `python3 app.py` found no such file.

## Cause

The destination was resolved as in a Dockerfile.

## Fix

With no working directory, it is resolved from the user's home.

## Test

`both_sdks_build_templates_and_python_tags_lists_and_deletes_them`.

## Cost

None.
