# H712. A refused upload hung in HTTP/2

**State:** fixed

**Found by:** a separate test of the fix of W704.

**Reproduction:** stuck/refused-upload-hangs-in-http2

## How it showed

After a secret was deleted, curl never ended an upload of 1 MB that needed it.

## Cause

The host dropped the body of a request that it had refused, and gave back the connection's window but not the stream's.

## Fix

It gives back both until the body ends. A reset would also end the upload, but clients that send all before they read would then report
the reset, and not the refusal.

## Test

`in_http_2_a_refused_upload_gets_both_windows_back_until_it_ends`

## Cost

A refused request counts as unfinished until its body ends or is reset.
