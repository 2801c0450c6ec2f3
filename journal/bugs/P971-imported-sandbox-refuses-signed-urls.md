# P971. A sandbox that was imported into its own fleet refused every signed URL

**State:** fixed

**Found by:** a separate test of the backups.

**Reproduction:** promised/imported-sandbox-refuses-signed-urls

## How it showed

After an export, a delete and an import, `connect` gave a good access token, and each URL that it signed got 401.

## Cause

A host makes the token again to check the signature, and took every sandbox for the first of its name. An import begins a later life.

## Fix

The row of such a sandbox says how many epochs came before it. To ask its owner would not do, since a URL need not name its sandbox.

## Test

`an_imported_sandbox_takes_the_urls_that_its_new_tokens_sign_and_no_earlier_ones`

## Cost

The row of such a sandbox has one more tagged field. An owner of the last release leaves it out.
