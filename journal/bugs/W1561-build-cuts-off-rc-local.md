# W1561. A build can leave the work of `/etc/rc.local` half done in its image

**State:** fixed

**Found by:** looking for the rest of W1560, which a separate test of image builds found.

**Attacked:** yes

The script ran once in new machines of both sizes and on hosts of both builds, and not again in a fork.

## How it showed

An image's `rc.local` fills a data directory if that is missing. One stage copied the script in, and the next had a `RUN`. The build succeeded.
The image had the directory with one file of two, so the script never made the other.

## Cause

A stage's first step that the cache lacks boots a guest, whose init begins the `rc.local` on that disk. `carry_out` in `crates/vm/image/src/build/machine.rs` keeps that guest's disk,
however far the script has got. The wipe does the same if it has to boot a guest of its own. It waits for `/etc/rc.ready`, but an image need not have one.

For the wipe this is a regression of `9e7064dd`, the fix for S1550. For steps it is older than that change.

It was wider than that. The last boot ran the script too, so with only one stage a machine of another size booted from a disk with the work half done.

## Fix

A build's guests have names that no machine can have (`Role` in `crates/guest/init/src/protocol.rs`). Init runs the script in no step, and before the snapshot
only if the image has `/etc/rc.ready`. Otherwise it runs it when the guest is first given a machine's name. A new field in `Refresh` was the other choice, but
a host of format 6 must start the script too when it resumes such an image, and it sends only a name.

## Test

`rc_local_runs_in_a_build_only_if_rc_ready_says_when_it_is_done`, and `the_script_runs_once_and_in_a_build_only_if_it_tells_when_it_is_done`.

## Cost

Without `rc.ready`, each new machine does the script's work itself, and a template's start command does not find what the script starts.
A build's guest is called `1-build`, and no longer `build-0`.
