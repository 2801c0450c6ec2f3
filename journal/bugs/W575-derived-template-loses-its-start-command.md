# W575. A template lost the start command of the one that it was built on

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** wrong/derived-template-loses-its-start-command

## How it showed

A sandbox of the derived template had no server.

## Cause

Only the call's own start command was run.

## Fix

A template with none runs its source's, with the check that each template now keeps on its root disk.

## Test

`both_sdks_build_templates_and_python_tags_lists_and_deletes_them`.

## Cost

A source that an earlier release built has no stored check, so its command is given 20 s.
