# P567. A prune failed builds under way, even those of another project

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** promised/prune-fails-a-build-under-way

**Reproduction:** security/projects-prune-fails-anothers-build

## How it showed

`COPY --from` failed, since the image that it starts from had been deleted.

## Cause

Nothing kept a cached step for the builds that used it, and all projects' superseded steps were in one folder.

## Fix

An entry lists its users, and stays while any is building. Superseded steps are kept by scope. A build whose source is replaced before it has forked that begins again.

## Test

`no_outage_and_no_prune_fails_the_build_of_a_host_that_lives`.

## Cost

A prune leaves the steps that are in use.
