# W509. A busy registry was said to refuse the password

**State:** fixed

**Found by:** a separate test of outside specifications.

**Reproduction:** wrong/busy-registry-is-said-to-refuse-the-password

## How it showed

A token server answered once with 429 or 503. The pull failed, and blamed a password that was right. One cut layer also failed a whole build.

## Cause

`oci-client` gives one error for every status of a token server's, and nothing in a pull was tried again.

## Fix

Only a 401 is blamed on the password. A call that is cut, or that gets 408, 429, 500 or 502 to 504, is made up to four times, and `Retry-After` is heeded.

## Tests

`a_pull_outlasts_one_busy_or_cut_answer_to_each_call` and `a_challenge_is_answered_at_any_call_and_only_a_refusal_is_blamed_on_the_password`.

## Cost

A pull from a registry that keeps failing ends 3.5 s later. A layer that was cut is fetched again from its start.
