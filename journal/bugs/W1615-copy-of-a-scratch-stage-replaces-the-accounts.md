# W1615. A copy of a whole `FROM scratch` stage replaces the image's accounts

**State:** fixed

**Found by:** a separate test of image builds.

## How it showed

After `COPY --from=files / /` of a `FROM scratch` stage, the image had only the accounts root and `user`. `www-data`, `nobody` and the Dockerfile's own were gone, and the build succeeded.
A copy into another directory brought `/.roost` too.

## Cause

A stage's steps run in a guest, and `prepare_image` in `crates/guest/init/src/first_boot.rs` writes accounts to its disk. `send` in `crates/vm/image/src/build/steps.sh` sends those with the stage's own files.

It is no regression: `4f9b157d` does the same.

## Fix

The first boot records the files and directories that it has made from nothing, with their modes and contents. A copy of a directory leaves out `/.roost`, and each
of those that is unchanged and holds nothing else. A file that the `COPY` names is still copied.

## Tests

`a_copy_of_a_stage_leaves_out_only_what_roost_added`, and `user_is_there_from_the_first_step_with_the_rights_that_the_steps_leave_it`.

## Cost

An empty `/tmp` that a scratch stage was given on purpose is left out too, if it has the mode that Roost gives it. Every image has its own.
