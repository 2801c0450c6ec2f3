# P3310. The guide's container had no certificate, so its host exited at once

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## Cause

The guide's settings name a certificate and a key in `/etc/roost`, and its `podman run` mounted only the cache. `scripts/test container` runs that command with settings that have no certificate.

## Fix

The command mounts `/etc/roost`, read-only. It mounts the folder and not the two files, so that a renewal which replaces them is seen, and so that it also works with no certificate.
The guide says that the container's user must be able to read them.

## Test

A host was started with only those of the guide's files that its command mounts. The changed command has not been run under Podman, and `scripts/test container` still uses no certificate.
