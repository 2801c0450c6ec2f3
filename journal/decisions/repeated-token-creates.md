# Repeating a create of a token

## The problem

A repeat with the same `Idempotency-Key` must get the same token ([W1522](../bugs/W1522-repeated-create-makes-a-second-token.md)). But a token's text is stored nowhere, and its id is the hash of that text,
which has random bytes, an expiry and its machines' lives. That hash is all that keeps a holder from changing those claims.

## The options

| option | why not |
| --- | --- |
| Derive the random bytes from the key. | A repeat comes later, so it has another expiry, and with that another id. |
| Derive the id from the random bytes alone, and keep the expiry and the lives in the token's record. | This was the first plan, since it needs no other object. But the id would no longer cover the claims. Only the tag would, and its key comes from the fleet's id, which is no secret. It also needs a new format. |
| Leave only the expiry out of the id, and compare that with the row. | A repeat after one of the machines was deleted would make a second token. |
| Store the text, encrypted with the fleet's data key. | The bucket and the cluster key would then give every token, and a damaged key would stop all creates. |
| Keep the terms in a new kind of object. | Collection, `fsck` and buckets' policies would all have to know it. |
| **Keep them in a tombstone, in a log of `tokens/` that is named after the request.** | Chosen. |

A log that has only tombstones is already known to every build, as that of a free name whose next life is reserved. It has no row and no intent record, and the field is ignorable, so this works in format 6.

## What follows

- The secret is a keyed hash of the caller's token, the key, the body and the salt. The bucket has only the salt, and whoever has learnt an old operator's token lacks that.
- The caller is its token. A repeat that is sent with another token of the project, or with the operator's next one, is a new request.
- A revoked token cannot come back, since its log's first entry is never deleted and refuses a second birth.
- The entry stays for good. A revoked token leaves two already.
