# S1336. The loss of `sources/<project>` revived ended credentials, and `roost fsck` passed

**State:** fixed

**Found by:** a review of the test of every kind of damage.

## How it showed

A missing record was read as an empty one. It is all that says when the credentials of an earlier release have ended, so they would work again while any of the project's tokens stood.

## Cause

It had no mark, since the `roost fsck` of 4f9b157d takes a mark in `written/` for a loss unless it knows the document's kind.

## Fix

Its mark lies in `sources/_written/`, where that release does not look. A marked record that is missing counts as damaged: `roost fsck` names it, and hosts neither accept those credentials nor begin it again.

## Test

`a_lost_record_of_sources_is_neither_taken_for_empty_nor_begun_again`,
`damage_to_any_kind_of_object_in_a_fleet_or_a_backup_is_named_or_harmless`

## Cost

To find that a project has no such record takes two reads. The loss of both the record and its mark is not noticed.
