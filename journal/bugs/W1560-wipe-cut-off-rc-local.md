# W1560. A build's wipe cut `/etc/rc.local` off

**State:** fixed

**Found by:** a separate test of the fix of S1550, which caused it.

**Reproduction:** wrong/wipe-cuts-off-rc-local

## How it showed

An image's `rc.local` fills a data directory at its first boot. If the last stage had only settings, or all its steps were cached, the image had one table of eight.

## Cause

The wipe then boots a guest of its own. That ran `rc.local` with no network, and was frozen a moment later.

## Fix

At first that guest was frozen only once `/etc/rc.ready` had ended. Since the fix of [W1561](W1561-build-cuts-off-rc-local.md) it does not run the script at all.

## Test

`rc_local_runs_in_a_build_only_if_rc_ready_says_when_it_is_done`

## Cost

None.
