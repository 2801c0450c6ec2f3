# W1522. A create of a token that is repeated with its `Idempotency-Key` makes a second one

**State:** open

**Found by:** trying [the stated limits](../decisions/stated-limits.md) (K29).

## How it showed

Two calls of `POST /v1/tokens` with one key got two tokens. `roost token create` repeats a call that is in doubt, and so can leave a token that nobody holds.

## Cause

The call ignores the key. A token's id is the hash of its text, and that has random bytes, its expiry and its machines' lives.

## Why it stays

These were weighed against the code. None was built.

| option | why it fails |
| --- | --- |
| Derive the random bytes from the key. | A repeat comes later, so it has another expiry, and with that another id. |
| Derive the id from the key. | Hosts of 4f9b157d find a token by the hash of its text, and would refuse it. |
| Try the expiry of each token in the replica. | A host that lags, or two calls that race, would still make a second token. |
| Refuse the key. | The command line of 4f9b157d sends one with every call. |

The likeliest fix is to derive the random bytes, and to keep the expiry and the lives in an object that is named after the key and written only if absent.
That is a new kind of object, which collection, `fsck` and buckets' policies must all know.

## Known issue

`POST /v1/tokens` ignores `Idempotency-Key`, against `idempotency`. A repeat makes a second token, and the first stays good until it expires or is revoked.
`known_bug_a_tokens_create_that_is_repeated_with_its_key_gets_the_first_answer` shows it.
