# W3185. A refused create or update gave a secret its domains

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A create whose rules named a secret without domains got 429, 409 or 422. The secret had that call's domain for good, and the corrected create got 422.

## Cause

The domains were written while the rules were checked, ahead of every other check.

## Fix

A call holds the secret while it sets its rules. It writes the domains if it has succeeded, or may have, and otherwise lets go. That goes for creates and updates in both APIs.

## Test

`a_secret_gets_its_first_domains_only_from_a_call_that_is_not_refused`

## Cost

One more write at a secret's first use. Calls that name it for other domains wait for that one, and get 503 for up to 15 s if its host is lost. If the domains cannot be written,
the call gets 502, and the secret goes nowhere until it is repeated.
