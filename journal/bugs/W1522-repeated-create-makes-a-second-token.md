# W1522. A create of a token that is repeated with its `Idempotency-Key` makes a second one

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md) (K29).

**Attacked:** yes

By repeats on several hosts at once with lost answers, through a roll back and a wipe, and after revocations and expiry.

## How it showed

Two calls of `POST /v1/tokens` with one key got two tokens. `roost token create` repeats a call that is in doubt, and so can leave a token that nobody holds.

## Cause

The call ignores the key. A token's id is the hash of its text, and that has random bytes, its expiry and its machines' lives.

## Fix

The first call stores the expiry, the lives and a random salt in a log that is named after the request. Every repeat derives the same text from those, and the token's own log decides a race.
Once the token has been revoked or has expired, a repeat stores a new salt and gets another token, as a repeated create gets another machine after a delete. [The decision](../decisions/repeated-token-creates.md) has the other options.

A host of `51536816` accepts such tokens, and still ignores the key.

## Tests

e2e `tokens::a_tokens_create_that_is_repeated_with_its_key_gets_the_first_answer_while_that_stands` and `tokens::a_repeat_is_the_same_callers_same_request_and_opens_no_later_machine`.
In the simulator, `a_request_for_a_token_whose_host_dies_at_any_point_leaves_one_token_until_it_expires`.

## Cost

A create with a key takes one more listing and one more write, in turn, and leaves one more small entry for good. `roost token create` always sends a key.
