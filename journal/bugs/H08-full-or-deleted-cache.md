# H8. With a full or deleted cache, a Linux machine did not run

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host's cache disk was full, or its directory was deleted and could not be made again. A Linux machine
ran no command in 60 s, while its host read over 2 GiB and logged nothing.

## Cause

What is prefetched reaches a guest only through the cache, whose errors were dropped. So each fault read
a run of a pack, and kept one page.

## Fix

When the disk fails a read or a write, or is late, the host warns and also keeps chunks in memory: 256
MiB, or `--cache-mib` if that is less. It frees that once the disk has taken as much without failing.

## Tests

`a_directory_that_cannot_be_made_is_made_up_for_in_memory_while_that_lasts` and
`a_full_disk_is_made_up_for_in_memory_until_it_has_room_again` both missed what had just been cached,
with the fallback taken out. The first replaces a test which demanded that every such wake be cold. Both
reproductions on real processes now hold.

## Cost

Up to 256 MiB of a host's memory, while its cache disk is in trouble.

## Attempts to break it

Separately from the fix, on real processes, the cache's reads were made to succeed and return nothing.
**A Linux machine again ran no command in 60 s,** while its host read 1.6 GiB, since no call failed. Now
a cache that has found damage reads back what it next writes. If that is wrong too, the disk counts as
failing. Damage that happens once costs no memory.
`a_disk_that_keeps_giving_wrong_bytes_is_made_up_for_in_memory` missed every chunk without that.

The replaced test was checked. The old one demanded the bug, cold wakes, and that the disk be used again
afterwards. The new one demands warm wakes, and that the new file holds the chunks. It is as strict.
