# W28. A body crossed a host without its transfer coding

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

A `PUT` with `Transfer-Encoding: gzip, chunked` got 204, and the probe stored the compressed bytes. By the code, a
guest's answer fared the same.

## Cause

A host joins the chunks and frames the body anew, and dropped the whole header.

## Fix

A request with any coding but one `chunked`, or `identity`, gets 400. Such an answer gets 502. `Content-Encoding` passes
as before.

## Test

`a_body_does_not_cross_without_its_transfer_coding`

## Cost

None.
