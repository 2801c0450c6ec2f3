# W3200. The first use of a secret failed a running guest's requests

**State:** fixed

**Found by:** a separate test of the fix of W3185.

## How it showed

An update named a secret without domains. For a moment, the guest's requests got 422 "has no domains yet", in five updates of five.

## Cause

Since W3185 the rules take effect before the secret is bound, and a request in between was refused.

## Fix

A request waits while its secret is held, and is then checked against the domains as before. The host that takes the hold forgets what it read earlier, so that it sees the hold.

## Test

`a_guests_request_waits_for_the_domains_of_a_secret_that_its_rules_already_name`

## Cost

Such a request waits for one write, or for up to 15 s if the call's host is lost.
