# S1316. A long line hid a request's `Host`

**State:** fixed

**Found by:** reading the code, for P1317.

## How it showed

On a port other than 80 and 443, a request for a forbidden site at an allowed address passed, if a header of 64 KiB came before its `Host`. So did a long request with a method such as `M-SEARCH`, and one whose lines ended in a bare CR.

## Cause

A line that was too long to keep was taken for another protocol unless it began with letters and a space, even within a head.

## Fix

A long line within a request is refused. A long first line is judged at its end, by the same rule as a short one. Either is also judged at each CR.

## Test

`no_request_hides_behind_a_long_line_or_an_odd_method`

## Cost

A first line of over 64 KiB whose last word begins with `HTTP/` is now reset, as a short one was. A long line of compact JSON can be one, and it used to pass. See [P1318](P1318-other-protocol-is-taken-for-bad-http.md).
