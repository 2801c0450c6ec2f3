# W1560. A build's wipe cut `/etc/rc.local` off

**State:** fixed

**Found by:** a separate test of the fix of S1550, which caused it.

**Reproduction:** wrong/wipe-cuts-off-rc-local

## How it showed

An image's `rc.local` fills a data directory at its first boot. If the last stage had only settings, or all its steps were cached, the image had one table of eight.

## Cause

The wipe then boots a guest of its own. That ran `rc.local` with no network, and was frozen a moment later.

## Fix

That guest has the network, as the image's last boot does, and is frozen only once `/etc/rc.ready` has ended. An image with no `rc.ready` can still be cut off, which is W1561.

## Test

`a_wipe_that_boots_a_guest_of_its_own_waits_for_rc_ready`

## Cost

Such a build waits for `rc.ready` twice.
