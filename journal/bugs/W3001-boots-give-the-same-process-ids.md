# W3001. After a crash that booted, a lost command's pid named another command

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

`roost exec --attach PID` printed another command's output and exited with 0. Every boot counted from about 92.

## Cause

The first refresh drew a last id below four million while the kernel's limit was still 32,768. The kernel refused it, and the error was dropped.

## Fix

The limit is raised with the kernel's other settings, before that refresh. The id is drawn below the limit that is in force, so it also moves where root has lowered that.

## Tests

`a_boot_does_not_count_process_ids_from_the_start`

## Cost

One more read of a file in `/proc` at each refresh.
