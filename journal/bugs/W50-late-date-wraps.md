# W50. A date after 2038 wrapped in an imported image

**State:** fixed

**Found by:** a tester of the operator's tools, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

A file that was dated 2100 in the tar file was dated 1963 in the machine.

## Cause

`mke2fs` 1.47.0 copies only the low 32 bits of a time.

## Fix

The pass that sets attributes also sets those dates, up to 2446, which is the last that ext4 can hold.

## Tests

`an_import_keeps_a_date_after_2038` failed without the fix.

## Cost

None.
