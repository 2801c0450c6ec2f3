# L1541. A machine whose image is of format 2 or older can overwrite its volume as it boots

**State:** fixed

**Found by:** a reading of what the fixes of [L10](L10-small-volume-has-no-journal.md) and [L11](L11-volume-with-data-formatted.md) had left.

## How it shows

The image was made by `8c13f9e`, the last build of format 2, and the host was today's. A boot formatted a volume that had data after a first page of zeros.
Another mounted an unchecked filesystem with no journal for writing. With an image of `90e4309c`, of format 5, neither happened.

## Cause

A machine kept its image's init. Both fixes are in `e1e08864`, which the last builds of formats 3, 4, 5 and 6 all have.

## Fix

[The host supplies init at every boot](../decisions/supplied-init.md). Only a boot formats or mounts a volume, so an old init that is resumed can do neither.
Refusing such boots was the other choice. It would have kept the data, but left those machines unable to start.

## Tests

`a_reboot_updates_a_machines_agent_and_kernel_and_a_list_says_which_need_one` shows that the disk's own init is not run. The tests in `linux::volumes` hold the two rules.

## Cost

A host of format 6 still runs the image's init, so the fix holds once every host is upgraded.
