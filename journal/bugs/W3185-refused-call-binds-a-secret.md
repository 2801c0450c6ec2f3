# W3185. A refused create or update gave a secret its domains

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A create whose rules named a secret without domains got 429, 409 or 422. The secret had that call's domain for good, and the corrected create got 422.

## Cause

The domains were written while the rules were checked, ahead of every other check.

## Fix

Checking rules changes nothing. The domains are written after the call has succeeded, or may have. This holds for creates and updates in both APIs.

## Test

`a_secret_gets_its_first_domains_only_from_a_call_that_is_not_refused`

## Cost

If that write fails, the call gets 502 and the secret goes nowhere until it is repeated. Of two calls that race to give a secret different domains, the loser gets 502 and not 422, and has a rule that sends nothing.
