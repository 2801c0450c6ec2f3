# W934. A template's copy to `~/x` made a directory named `~`

**State:** fixed

**Found by:** a lead from a separate test of images.

## How it showed

The files were in `/home/user/~/x`.

## Cause

The path was taken for a relative one.

## Fix

In a template's `copy` and `set_workdir`, `~` is its user's home.

## Test

`templates_get_the_settings_and_files_that_they_were_written_for`.

## Cost

None.
