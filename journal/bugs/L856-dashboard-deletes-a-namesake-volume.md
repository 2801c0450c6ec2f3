# L856. The dashboard deleted a volume that took the name while its question was open

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** lost/dashboard-deletes-a-namesake-volume

## How it showed

A volume was deleted and made again while the page asked whether to delete it. Confirming deleted the new one. Images, projects,
checkpoints that were made with one idempotency key, and files that an upload would replace had the same fault.

## Cause

The page named each by its name alone.

## Fix

A list of volumes, images or projects gives stamps when asked, and the page deletes `name@stamp`. The host compares the stamp with the
record that its conditional write follows, so nothing can come between. A volume's stamp is that of its row, since a row has no birth
and a later volume is born past it. The stamp is in the path because a host of the last release would ignore a header, and delete.

The page reads a checkpoint's date, or a file's size and date, again after its question. Tokens' ids are never used twice, a host is
its name, and the page has no secrets or webhooks.

## Test

`a_volume_a_project_or_a_checkpoint_that_has_taken_a_shown_name_is_spared`, `an_image_is_pulled_and_a_machine_is_made_from_it`,
`a_delete_of_what_was_listed_spares_any_later_image_or_build`, `the_files_and_the_terminal_follow_their_machine_and_lose_nothing_unasked`

## Cost

During an upgrade the page's deletes fail at hosts of the last release. Checkpoints and files cost more reads, and are checked one
round trip before the call, since no call on them takes such a condition.
