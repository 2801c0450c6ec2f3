# W142. The guide had balancers repeat requests that had taken effect

**State:** fixed

## How it showed

A guest wrote a file and answered 503. A balancer that followed the guide would send that request again.

## Cause

The guide said that a 503 has no effect, which is true only of Roost's own.

## Fix

It now says to retry only a refused connection, or a 503 that has `Roost-Error`. A guest cannot forge that header.

## Tests

None: only the guide changed.
