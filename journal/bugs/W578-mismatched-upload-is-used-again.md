# W578. An upload that did not match its hash was used again

**State:** fixed

**Found by:** a separate test of the fixes to templates.

**Reproduction:** wrong/mismatched-upload-is-used-again

## How it showed

A file was edited between its hashing and its upload. The edit was undone, and the next build still had it.

## Cause

A build recorded only a match, so the sender was still told that its files were present.

## Fix

A mismatch is recorded too, and such an upload is asked for again.

## Test

`templates_get_the_settings_and_files_that_they_were_written_for`.

## Cost

An SDK that hashes differently uploads its files for each build.
