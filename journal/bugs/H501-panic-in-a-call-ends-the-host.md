# H501. A panic in one call or pull ended the host

**State:** fixed

**Found by:** a separate test of bad input, and a review of the code.

**Reproduction:** stuck/registry-token-with-a-newline-kills-the-host

**Reproduction:** stuck/flipped-bit-in-a-builds-record-kills-hosts

## How it showed

A registry's token had a newline at its end, and each host that pulled from it aborted. Other tenants' machines lost their memory. One flipped bit in a
build's record did the same to each host that read it.

## Cause

Only panics over a guest's bytes were contained. `oci-client` unwraps a token as it makes a header of it.

## Fix

A panic in an API call, in its answer's body, in an MCP tool or in a build now fails only that, unless a lock is held ([the decision](../decisions/containment.md)). The answers of a
guest's agent to the host's own calls are parsed in the same way. A pull checks its token, and says that it is malformed.

## Tests

`a_panic_in_a_call_is_contained`, `only_a_contained_panic_is_survived` and
`a_challenge_is_answered_at_any_call_and_only_a_refusal_is_blamed_on_the_password`.

## Cost

Taking or releasing any lock also changes a counter of its thread. That was not timed by itself.
