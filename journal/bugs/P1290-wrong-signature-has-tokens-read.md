# P1290. A URL with a wrong signature can have a host read a project's tokens

**State:** open

**Harm:** low

**Found by:** reading, in a check of the documents' contradictions (CT10).

## Cause

A signed URL names neither its sandbox nor the token behind it. If a project has too many pairs of those to try, the host reads which tokens can sign at all.
It cannot know beforehand that the signature is wrong.

## What was considered

None of these was built.

- Every host could read every such token unasked. That makes the same reads always, on all hosts, even in a fleet that uses no signed URL.
- A token's row could say its kind. That changes what hosts gossip, and the rows of older tokens would still not say.
- Refusing the URL without the reads would refuse good ones too.

## Known issue

If projects have over 250,000 pairs of a sandbox and a token, a URL with a wrong signature has a host read those tokens from the bucket, against `floods`.
Each is read only once on each host, however many such URLs come. `testing/blackbox/known-bugs/run P1290` shows it.
