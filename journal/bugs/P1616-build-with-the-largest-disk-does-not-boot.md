# P1616. A build with a very large root disk does not boot

**State:** open

**Found by:** a separate test of image builds.

## How it showed

A Dockerfile on `base` with a large `--disk-mib` failed after 28 s with "it did not boot", and blamed an earlier Roost. Under emulation it did so every time at 1 TiB, twice in three at 200,000 MiB,
once in three at 600,000 MiB, and in none of four at 100 GiB or less. Machines of those sizes booted. It was not run with KVM.

## Cause

It is not confirmed. The guest works for about 8 s and is then idle until its time is up, so it is stalled and not slow. That boot grows the filesystem. A build's disk holds a guest's writes back
at twice `COMMIT_AT_PAGES`, and nothing commits during `boot_aside` in `crates/vm/image/src/builder.rs`. That is the likely cause.

It is no regression: `4f9b157d` does the same at 1 TiB.

## What was tried

No fix was tried: it was found too late to test one.

## Known issue

A Dockerfile's build with a `--disk-mib` of about 200,000 or more can fail with "it did not boot". Build the image with a smaller disk, and ask for the large one when you make a machine.
`testing/blackbox/known-bugs/run P1616` shows it.
