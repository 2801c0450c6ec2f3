# P510. An import with a large disk filled the filesystem of the host's cache

**State:** fixed

**Found by:** a separate test of images.

## How it showed

One upload with a `disk_mib` of 1 TiB filled that filesystem, whatever its project's quota.

## Cause

An archive may unpack to four times the disk that is asked for, and nothing compared that with the room on the host.

## Fix

While a build downloads or unpacks, it looks at the free room every 20 ms. It fails, and its files are removed, if less than 1 GiB is left, or less than half of what
it began with if that is less.

## Tests

`unpacking_is_given_up_before_the_disk_is_full`.

## Cost

Another build that is unpacking on that host at the same moment may fail too, as it would have on a full disk.
