# P3162. TypeScript's upload waited for a frozen host behind a load balancer

**State:** fixed

**Found by:** a separate test of the fixes to `a353ee4d`.

## How it showed

A `write` of 20 KB had not ended after 75 s, where 20 s of silence should end a try.

## Cause

The fix of P3152 kept an upload waiting while `/healthz` answered at its URL. That is another connection, which a balancer gives to a healthy host.

## Fix

Only the pieces that the upload's own connection takes count as progress, as in Python: see [the decision](../decisions/late-tries-and-lives.md).

## Test

`typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

An upload is sent twice if buffers on its way hold more than can be delivered in 20 s. Its second try has the long limit.
