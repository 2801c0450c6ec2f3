# W547. A good signed URL was refused in a large project

**State:** fixed

**Found by:** a separate test of the fixes to projects.

**Reproduction:** wrong/good-signed-url-is-refused-in-a-large-project

## How it showed

With 600 machines and 600 machine tokens, a URL that was signed under a shorter-lived project's token got 401.

## Cause

The search for a signer ends after 250,000 tries. It spent them on machine tokens, which sign nothing, because a row does not tell them from a project's.

## Fix

When the tries would not suffice, the host reads those tokens' records, remembers their kinds, and leaves the machine tokens out.
A mark in a token's id or row would have missed the tokens that exist already.

## Test

`a_signed_url_is_good_however_many_machines_and_machine_tokens_its_project_has`

## Cost

In such a project, each host reads each token once, for the first URL that needs it. If that takes too long the URL gets 503, and a repeat goes on from there.
