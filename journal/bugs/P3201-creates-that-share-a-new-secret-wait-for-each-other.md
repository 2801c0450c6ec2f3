# P3201. Creates that shared a new secret waited for each other

**State:** fixed

**Found by:** a separate test of the fix of W3185.

## How it showed

At 0.3 s a bucket call, eight or nine of ten creates with the same rules for a secret without domains got 503 or 502.

## Cause

Each waited for the whole of the first create, though all wanted the same domains. Then it bound the bound secret again, with little of its deadline left.

## Fix

A hold names its domains, and a call for the same ones joins it. No call may end a hold that is shared, since another may rely on it. A call that finds the secret bound does not bind it again.

## Test

`first_rules_for_the_same_domains_do_not_wait_for_each_other`

## Cost

If all the calls that share a hold are refused, a call for other domains gets 503 until 15 s after the last of them at most. A list of the calls would avoid that, but each would have to write, one after another.

## What this does not fix

The hold and the binding still take bucket calls that `a353ee4d` did not make, so the slowest of those ten creates can reach its deadline while it binds. It then gets 502, though its machine is made.
That befell one to four creates in 7 of 13 runs. With `a353ee4d`, one create got 502 in 1 of 10 runs.
