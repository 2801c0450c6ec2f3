# W1561. A build can leave the work of `/etc/rc.local` half done in its image

**State:** open

**Found by:** looking for the rest of W1560, which a separate test of image builds found.

## How it showed

An image's `rc.local` fills a data directory if that is missing. One stage copied the script in, and the next had a `RUN`. The build succeeded.
The image had the directory with one file of two, so the script never made the other.

## Cause

A stage's first step that the cache lacks boots a guest, whose init begins the `rc.local` on that disk. `carry_out` in `crates/vm/image/src/build/machine.rs` keeps that guest's disk,
however far the script has got. The wipe does the same if it has to boot a guest of its own. It waits for `/etc/rc.ready`, but an image need not have one.

For the wipe this is a regression of `9e7064dd`, the fix for S1550. For steps it is older than that change.

## What was tried

No fix was tried: it was found too late to test one.

## Known issue

A build runs an `/etc/rc.local` that comes from its base, an earlier stage or a cached step. If the image has no `/etc/rc.ready`, what that script had half done can stay in the image, and the build succeeds.
Write the script so that it can be cut off and run again. `testing/blackbox/known-bugs/run W1561` shows it.
