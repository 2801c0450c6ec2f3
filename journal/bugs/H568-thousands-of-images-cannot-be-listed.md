# H568. A few thousand images could not be listed

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** stuck/few-thousand-images-cannot-be-listed

## How it showed

With 4,096 tags, every list got 503 after 9 s, and so did the removal of one tag.

## Cause

A list read every image's log, and only then took its page.

## Fix

A list begins at its cursor and stops when its page is full. A host remembers what it has read of a log that has not changed. A tag is removed by its name.

## Test

`a_page_of_images_is_in_the_order_of_names_and_reads_little_more_than_its_own_rows`.

## Cost

A host keeps about 500 bytes for each image that it has listed, for up to 200,000. E2B's list of templates has no pages, so its first call on a host still reads every tag: 7 s for 4,096 in an unoptimised build. A repeat goes on from what has been read.
