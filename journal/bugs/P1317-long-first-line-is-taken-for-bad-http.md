# P1317. A long first line of another protocol was taken for bad HTTP

**State:** fixed

**Found by:** a separate test of the clients.

## How it showed

`SET k` and a value of 200 kB, sent to an allowed domain, was reset.

## Cause

A line of over 64 KiB was judged by how it began.

## Fix

It is judged at its end, as in [S1316](S1316-long-line-hides-a-requests-host.md). Until then it names no host, which ports 80 and 443 refuse.

## Test

`a_long_first_line_that_is_no_request_names_nothing`

## Cost

None.
