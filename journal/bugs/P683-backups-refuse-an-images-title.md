# P683. `export` and `import` refused an image's title

**State:** fixed

**Found by:** a separate test of backups.

## How it showed

`image/my_app:v1` was called an invalid name.

## Cause

The argument was read as the name that an image is stored under.

## Fix

Whatever is not such a name is read as a title.

## Test

`an_image_is_chosen_by_its_title_or_by_what_it_is_stored_under`, in `crates/server/backup/src/tests/losses.rs`.

## Cost

None.
