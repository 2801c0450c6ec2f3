# S532. What a project's token had fetched outlived its revocation

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** security/revoked-projects-sandbox-token-lives-on

**Reproduction:** security/revoked-tokens-upload-url-changes-later-builds

## How it showed

With no token left in the fleet, a sandbox's access token still wrote files as root. A token of an hour made one of ten years, and an upload's URL worked for two more hours.

## Cause

None of them named the token that had asked for it.

## Fix

[Each names its source](../decisions/tokens.md#what-is-derived-from-a-token), and ends with it.

## Test

`tokens_links_streams_and_upload_urls_end_with_the_projects_token_behind_them`,
`a_sandboxs_tokens_and_signed_urls_do_no_more_and_last_no_longer_than_the_key_that_fetched_them`

## Cost

A request with a project's access token is checked as one with a machine token is. A signed URL is tried with each of its project's tokens.
