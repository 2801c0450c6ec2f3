# W58. Two exports that overlapped both reported one number

**State:** fixed

**Found by:** the check from outside, on `7ef4810f`.

**Attacked:** yes

## How it showed

Two exports to one bucket began 6 ms apart. Both exited with 0 and called themselves export 5, though each run is to add one.

## Cause

An export whose number is taken compares the catalog there with its own, in case an earlier attempt of its own had landed unseen. It did so even at its first attempt.
The two had begun in the same millisecond by the bucket's clock, and had read the same records, so their catalogs were equal. Nothing was lost, since only equal catalogs can share a number.

## Fix

At first only a repeat compared. But an export that had no clear answer could still take another's equal catalog for its own, and that one's notes with it.

Now no two catalogs are equal. An export first writes its notes, with a random number, under its catalog's hash. If that key is another's, it dates its catalog a millisecond earlier
(`crates/server/backup/src/backup.rs`). A random number in the catalog itself would have kept `4f9b157d` from reading it.

## Tests

`two_exports_with_the_same_catalog_get_a_number_each` failed without the first fix, and `an_export_that_repeats_a_write_takes_no_equal_catalog_or_notes_for_its_own` without the second.

## Cost

Every export writes notes, which is one more small object. Earlier builds write none, so an equal catalog that one of them begins in the same millisecond passes for this export's.
