# S657. A client could forge its address with `X_Forwarded_For`

**State:** fixed

**Found by:** a separate test of the front door.

## How it showed

The header reached the guest. Servers in the manner of CGI read it as `X-Forwarded-For`.

## Cause

Only the spelling with hyphens was dropped.

## Fix

Every spelling is dropped.

## Test

`only_a_trusted_proxy_may_say_who_the_client_is`

## Cost

None.
