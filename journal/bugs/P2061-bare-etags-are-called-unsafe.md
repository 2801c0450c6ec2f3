# P2061. A store that wants bare ETags was called unsafe

**State:** fixed

**Found by:** a separate test of `51536816`, against an imitation of Ceph's gateway.

## Cause

Many releases of that gateway give an ETag in quotes, and refuse every `If-Match` that has them. The start-up test took that for broken conditions.

## Fix

A client leaves the quotes out once the store has twice refused an ETag that a read then shows to be current. The start-up test is then run again in that form.

Two simpler ways were not taken. To send every ETag bare, or to repeat any refused write bare, is unsafe on a store that ignores a header which it cannot parse: a stale write would land.
And the start-up test alone cannot choose the form, since the crash monitor and the tools run none.

A refusal costs one more read until the client's first `If-Match` has been taken. No real gateway has been tried.

## Test

`a_store_that_refuses_its_own_etag_in_quotes_is_sent_it_bare` and `a_store_that_would_ignore_a_bare_etag_is_never_sent_one`
