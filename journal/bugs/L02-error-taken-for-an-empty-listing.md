# L2. An error page was taken for an empty listing, and a living fork's packs were deleted

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

The bucket answered the listing of a deleted parent's pins with 200 and an `<Error>` document. The
host found no pins, and deleted the packs that a fork still read.

## Cause

`object_store` gives every field of a listing a default and ignores the root element, so any XML or
HTML was a complete listing of nothing. It also ignores `IsTruncated`. The other calls had the same
fault in a smaller way. A page with an ETag, as a web server sends, passed for a write that had
landed or for an object's contents. A range could be shorter than its header said. A delete whose
answer named an unknown key made the library panic.

## Fix

`crates/core/store/src/s3/answers.rs` reads listings and the answers to deletes itself. A listing
needs its root element, `IsTruncated`, a token if that is true, and only keys under the prefix. A
write's answer must have no body. A whole object that looks like XML or HTML counts only if its ETag
is its MD5. Anything else is a call with no clear answer, which every caller already handles.

## Tests

In `crates/core/store/tests/bucket/s3.rs`, with what each gave without the fix:

- `only_a_whole_listing_is_taken_for_one`: `Ok(Page { objects: [], more: false })`.
- `an_error_page_is_not_taken_for_an_object_or_for_the_success_of_a_write`: `Ok(ETag(..))`.
- `a_range_with_bytes_missing_is_no_answer`: `Ok(())` for 3 bytes of 10.
- `a_delete_fails_if_its_answer_names_any_failure`: a panic.

The reproduction on real processes now holds.

## Cost

A store that leaves `IsTruncated` out, or answers a write with a body, now fails the start-up test.

## Attempts to break it

Separately from the fix, and by reading only: no answer was found that passes for a listing, a write or
a delete without being one. An error page that is neither XML nor HTML, and has an ETag, still passes for
a whole object. It then fails to parse, and counts as damage and not as absence.
