# W16. `roost cp project/. m:app` exited with 0 and left the old files

**State:** fixed

**Found by:** a tester of the clients, on `6a99c521`.

**Attacked:** yes

## How it showed

If `app` existed, the copy went to `app/project`. With `cp`, `scp` and `docker cp`, that is the usual way to update `app` itself.

## Cause

`Path::file_name` overlooks a final dot.

## Fix

A source that ends in `/.` has no name, so what is in it goes into the destination.

## Test

`a_source_that_ends_in_a_dot_is_copied_into_its_destination_without_its_name` failed without the fix.

## Cost

None.
