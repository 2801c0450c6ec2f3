# P1432. A host that is stopped cuts off an upload that its guest had closed

**State:** open

**Found by:** a separate test of the fix for S1312.

**Reproduction:** promised/host-restart-cuts-a-closed-upload

## Known issue

A guest sends data to a slow server, and closes the connection. If its host is then stopped, as in an upgrade, the server gets a part and a reset.
Have the guest wait for the server's answer. `testing/blackbox/known-bugs/run P1432` shows it.

## Cause

The host's exit does not wait for orphans, and their sockets have a zero linger. 4f9b157d cuts this upload too.

## What has been tried

No fix has been built. To leave the rest to the kernel would bring back S1312. To wait for it could hold up a stop for 15 minutes.
