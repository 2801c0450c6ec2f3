# L5. A delete of an image that got 502 later destroyed a new image of that name

**State:** fixed

## How it showed

A host lost the bucket during a delete. The image was deleted through another host, and a new one was
imported under its name. When the first host had the bucket again, it deleted the new image.

## Cause

When its tombstone lost, the delete read the log afresh and aimed at whatever lived there.

## Fix

A delete keeps to the birth that it first read, and that read must come before its deadline. The delete
of a damaged log lacked the deadline too, and has it now, with no test of its own. A volume's delete had
both checks, a token's id is never used again, and a checkpoint's delete is queued in order by its owner.

## Tests

`a_delete_whose_tombstone_lost_spares_the_next_image_of_that_name` said "the new image was deleted".
`a_delete_that_reads_the_log_after_its_deadline_deletes_nothing` saw the delete succeed. The reproduction
on real processes holds.

## Cost

None.
