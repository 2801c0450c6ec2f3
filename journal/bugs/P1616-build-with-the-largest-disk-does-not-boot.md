# P1616. A build with a very large root disk does not boot

**State:** fixed

**Found by:** a separate test of image builds.

## How it showed

A Dockerfile on `base` with a large `--disk-mib` failed after 28 s with "it did not boot", and blamed an earlier Roost. Under emulation it did so every time at 1 TiB, twice in three at 200,000 MiB,
once in three at 600,000 MiB, and in none of four at 100 GiB or less. Machines of those sizes booted. It was not run with KVM.

## Cause

That boot grows the filesystem. A build's disk holds a guest's writes back at twice `COMMIT_AT_PAGES`, and nothing committed during `boot_aside`
in `crates/vm/image/src/builder.rs`. So the guest stalled until its time was up.

It is no regression: `4f9b157d` does the same at 1 TiB.

## Fix

A build commits while any of its guests starts, as it does during a step.

## Test

`a_step_runs_on_the_largest_disk`

## Cost

None.
