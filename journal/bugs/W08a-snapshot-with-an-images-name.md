# W8a. A sandbox made from a snapshot with an image's name was blank

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A snapshot named `base` was accepted. A sandbox made from its id came from the image `base`, with
201.

## Cause

E2B has one kind of name for both, and Roost looked among images first.

## Fix

A snapshot may not take an image's name, and gets 409. If an image is built later under a snapshot's
name, a sandbox of that name gets 409 until one of the two is deleted. That second check asks the
host's replica first, so an ordinary create reads nothing more.

## Tests

`linux::e2b_control::a_name_that_is_both_an_images_and_a_snapshots_makes_no_sandbox` got 201 without
the fix.

## Cost

A named snapshot reads the bucket once more.

## Attempts to break it

Made separately from the fix, on real processes. It had brought a bug. An image was deleted, and a
snapshot took its name. Once gossip had forgotten the delete, after five minutes, a host that
remembered the image answered 409 to a create from that snapshot. It now reads the image again
before it refuses.
`linux::e2b_control::a_snapshot_may_have_the_name_of_a_deleted_image_that_a_host_still_remembers`
got the 409 without that.
