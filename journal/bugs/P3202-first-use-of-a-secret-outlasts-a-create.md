# P3202. On a slow bucket, creates that are the first to use a secret can get 502

**State:** open

**Harm:** low

**Found by:** a separate test of the fix of W3185, which caused it. That bug bound a secret to a wrong domain for good, so the fix stays.

## Cause

The hold before a create and the binding after it are bucket calls within the create's 9 s.

## What was tried

[Sharing the hold](P3201-creates-that-share-a-new-secret-wait-for-each-other.md) took the failures from eight or nine of ten creates to at most four.

## Known issue

If each call to the bucket takes 0.3 s, and ten creates at once name a secret that has no domains yet, some get 502 though their machines are made. Give the secret its `domains` when you make it, or repeat the create with its key.
`testing/blackbox/known-bugs/run P3202` shows it.
