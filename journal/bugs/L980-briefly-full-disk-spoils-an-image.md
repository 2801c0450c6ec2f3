# L980. A disk that was full for a moment spoiled an image

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** lost/briefly-full-disk-spoils-an-image

## How it showed

The cache's disk was full for 3 ms during an import. The image became ready, with zeros in one of its files. Another such build
was still `building` after 240 s.

## Cause

libext2fs 1.47.0 drops the error of a write that makes room in its cache, so `mke2fs` exited with 0. `debugfs` uses the same code.
Also, a failed write to the spool, before an archive's first layer, made `Archive::read` take a container image for a plain
filesystem.

## Fix

The library writes blocks with `pwrite`, and tries `write` only after that has failed. `run_e2fsprogs` runs both programs under a
seccomp filter that kills them at such a `write`, so none of the library's handling of errors runs. The new filesystem is synced,
which shows a late error. `Archive::read` passes on the system's errors.

Reading the filesystem back would need a reader of ext4, and would not end a `mke2fs` that hangs. Reserving the room does not suit
sparse disks of up to 1 TiB. A preloaded library would be skipped silently on a `noexec` disk.

## Test

`one_failed_write_to_a_new_filesystem_fails_its_image`, which also notices a release of e2fsprogs that writes in another way, and
`an_archive_is_not_taken_for_a_filesystem_because_the_hosts_disk_has_failed`

## Cost

One more `fdatasync` for each new filesystem.
