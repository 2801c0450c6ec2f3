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

Only a repeat compares. A first attempt that is refused goes on to the next number (`crates/server/backup/src/backup.rs`).

## Test

`two_exports_with_the_same_catalog_get_a_number_each` failed without the fix.

## Cost

If a proxy repeats the write of a catalog by itself, or the store answers 503 to one that has landed, the backup gets that catalog under two numbers. An export that had no clear answer can still take an equal catalog of another's for its own, which it cannot tell apart.
