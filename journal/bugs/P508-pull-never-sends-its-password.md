# P508. A pull never sent its password to a registry that also has public images

**State:** fixed

**Found by:** a separate test of outside specifications.

**Reproduction:** promised/pull-never-sends-its-password

## How it showed

The registry answered `/v2/` with 200, and asked for a login only when the private image was read. The pull said that the password was refused.

## Cause

`oci-client` looks for a challenge only at `/v2/`.

## Fix

A challenge of the registry's is answered at any call, which also renews a token that expires during a pull. One from a server that the registry has redirected to is not.

## Tests

`a_challenge_is_answered_at_any_call_and_only_a_refusal_is_blamed_on_the_password`.

## Cost

None.
