# L629. E2B's fork of a sandbox with a volume lost its processes

**State:** fixed

**Found by:** a separate test of the stated limits.

**Reproduction:** lost/e2b-fork-with-a-volume-loses-its-processes

## How it showed

The fork and the snapshot got 201, like any other, and their sandboxes had booted.

## Cause

Memory is resumed only with a copy of its volume. E2B's calls take none, and their answers have no `memory_kept`.

## Fix

Both get 422, which names the two ways out. A snapshot that asks for no memory is made, since that is what it gets. To copy the volume unasked would leave a volume behind for each fork, which no SDK could delete.

## Test

`a_sandbox_with_a_volume_is_copied_only_by_a_call_that_expects_no_processes`.

## Cost

A program that wanted only the files must say so.
