# P656. A refused HEAD was malformed in HTTP/2

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** promised/refused-head-breaks-in-http2

## How it showed

`curl -I` said PROTOCOL_ERROR, and never showed the 401 or the 404.

## Cause

Roost's errors have a body, which hyper leaves out for a HEAD only in HTTP/1.

## Fix

No answer to a HEAD in HTTP/2 has a body.

## Test

`a_refused_head_has_no_body_in_http2`

## Cost

None.
