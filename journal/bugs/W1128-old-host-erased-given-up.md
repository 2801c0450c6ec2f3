# W1128. A host of the last release reset a webhook's `given_up`

**State:** fixed

**Found by:** a separate test of the fix of W955.

**Reproduction:** wrong/old-host-erases-given-up

## How it showed

During an upgrade, any change to a project's webhooks through an old host took their `given_up` back to 0.

## Cause

The counts were new fields of the record of webhooks, and 4f9b157d drops fields that it does not know.

## Fix

They have a record of their own, `tallies/<project>`, which that release never writes.

## Test

`a_count_outlasts_a_write_by_the_last_release_and_does_not_pass_to_a_namesake`

## Cost

Writing a tally takes one more read, and so does showing a webhook.
