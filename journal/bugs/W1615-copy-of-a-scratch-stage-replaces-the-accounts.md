# W1615. A copy of a whole `FROM scratch` stage replaces the image's accounts

**State:** open

**Found by:** a separate test of image builds.

## How it showed

After `COPY --from=files / /` of a `FROM scratch` stage, the image had only the accounts root and `user`. `www-data`, `nobody` and the Dockerfile's own were gone, and the build succeeded.
A copy into another directory brought `/.roost` too.

## Cause

A stage's steps run in a guest, and `prepare_image` in `crates/guest/init/src/first_boot.rs` writes accounts to its disk. `send` in `crates/vm/image/src/build/steps.sh` sends those with the stage's own files.

It is no regression: `4f9b157d` does the same.

## What was tried

No fix was tried: it was found too late to test one.

## Known issue

A `FROM scratch` stage also holds files of Roost's. So `COPY --from=STAGE / /` replaces the image's `/etc/passwd`, `/etc/group` and `/etc/shadow`, and leaves only root and `user`, with no warning.
Copy the stage's directories by name. `testing/blackbox/known-bugs/run W1615` shows it.
