# P44. `roost image build` failed for a long list of packages

**State:** fixed

**Found by:** a tester of the operator's tools, on `7ef4810f`.

**Attacked:** yes

## How it showed

With 25 packages it installed them all, and then said "File name too long".

## Cause

The archive that it keeps was named by the list.

## Fix

A long list is named by its hash (`crates/vm/image/src/debian.rs`).

## Test

`any_list_of_packages_gives_a_name_of_its_own_that_a_file_can_have` failed without the fix.

## Cost

None.
