# L919. Files that were moved into a missing directory replaced each other

**State:** fixed

**Found by:** a separate test of E2B's calls.

**Reproduction:** lost/rename-into-a-missing-directory-overwrites

## How it showed

`files.rename("a", "out/")` made a file named `out`, and the same call for `b` replaced it. An upload to `out/` did likewise.

## Cause

`User::resolve` drops a slash at the end of a path.

## Fix

The agent refuses to move or upload a file to a path that only a directory can have.

## Test

`files::tests::no_file_is_moved_or_uploaded_to_a_path_that_is_spelt_as_a_directory`, in `roost-agent`.

## Cost

A machine with an older agent keeps the bug.
