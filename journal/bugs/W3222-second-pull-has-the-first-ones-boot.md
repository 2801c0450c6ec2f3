# W3222. A second pull had what the first one's boot wrote

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

An image had `/etc/rc.ready`. A second pull of its digest had the files that `rc.local` had written in the first, and ran the script again on top.

## Cause

A build with no steps keeps no hidden image, so it pointed the cache's entry for its source's files at the named image, which has booted.

## Fix

It writes no such entry, and one that an older release wrote is passed over. Its layers still lead to the named image, which only lends chunks.

Keeping the entry for images with no `rc.ready` was rejected, since a start command writes too. Keeping the unbooted image in the cache
would hold its space for a week after `roost image rm`.

## Test

`a_second_import_of_an_archive_lacks_what_the_first_ones_boot_wrote`

## Cost

A repeated pull or import with no steps downloads and unpacks again. A Dockerfile's `FROM` is cached as before.
