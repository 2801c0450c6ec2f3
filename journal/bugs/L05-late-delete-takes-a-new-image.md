# L5. A delete of an image that got 502 later destroyed a new image of that name

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host lost the bucket during a delete. The image was deleted through another host, and a new one was
imported under its name. When the first host had the bucket again, it deleted the new image.

## Cause

When its tombstone lost, the delete read the log afresh and aimed at whatever lived there.

## Fix

A delete keeps to the birth that it first read, and that read must come before its deadline. The delete
of a damaged log lacked the deadline too, and has it now. A volume's delete had both checks, a token's
id is never used again, and a checkpoint's delete is queued in order by its owner.

## Tests

`a_delete_whose_tombstone_lost_spares_the_next_image_of_that_name` said "the new image was deleted".
`a_delete_that_reads_the_log_after_its_deadline_deletes_nothing` saw the delete succeed. The reproduction
on real processes holds.

## Cost

None.

## Attempts to break it

Made separately from the fix. The deletes of images, volumes and damaged logs were read again, and nothing
was found. The reproduction on real processes holds on a later build. The deadline of a damaged log's delete
now has a test, `a_delete_that_reads_a_damaged_log_after_its_deadline_deletes_nothing`. Without the check,
the simulator saw the late delete write its filler into the log.
