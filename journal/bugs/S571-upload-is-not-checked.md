# S571. An upload was taken for the files that its name stood for

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** security/revoked-tokens-upload-url-changes-later-builds

## How it showed

Other bytes were sent under a known hash, and the project's next build was told that its files were present.

## Cause

An upload replaced any other of its name, and its name was its identity in the cache.

## Fix

[A build works the hash out](../decisions/image-builds.md#uploads). Only an upload that matches is offered to other tokens, and it is then not replaced.

## Test

`an_upload_is_offered_to_other_tokens_only_once_it_is_checked_and_is_then_not_replaced` and `a_gzipped_tar_file_has_the_hash_that_e2b_gives_its_files_unless_it_unpacks_to_too_much`.

## Cost

The first build reads an upload twice. Templates' cached steps from their first copy on are run once more after the upgrade.
