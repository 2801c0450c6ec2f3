# L1541. A machine whose image is of format 2 or older can overwrite its volume as it boots

**State:** open

**Found by:** a reading of what the fixes of [L10](L10-small-volume-has-no-journal.md) and [L11](L11-volume-with-data-formatted.md) had left.

## How it shows

The image was made by `8c13f9e`, the last build of format 2, and the host was today's. A boot formatted a volume that had data after a first page of zeros.
Another mounted an unchecked filesystem with no journal for writing. With an image of `90e4309c`, of format 5, neither happened.

## Cause

A machine keeps its image's init. Both fixes are in `e1e08864`, which the last builds of formats 3, 4, 5 and 6 all have.

## Why it stays

No fix was built. These were considered.

| Option | Objection |
| --- | --- |
| The host refuses writes to such a volume, or shows a false first page, until the boot has ended | `/etc/rc.local` runs before then, and the host cannot tell it from init. So a script that checks or mounts its own filesystem would break, in today's images too. |
| The same, for old images only | The boot area does not say which init an image has. The host would have to search the root disk, with code that serves only those builds. |
| The host supplies init at each boot | That is a new design, in which every init must work with every older kernel and agent. |

## Known issue

A Linux machine whose image was made at format 1 or 2 formats a volume whose first 4 KiB are zeros, though it has other data. After a crash it also writes to a filesystem that you made without a journal, which can spoil its files.
Make the image again, and new machines from it. `scripts/old-build 2 && testing/blackbox/known-bugs/run L1541` shows it. Without that old build, `scripts/test` reports the test as skipped.
