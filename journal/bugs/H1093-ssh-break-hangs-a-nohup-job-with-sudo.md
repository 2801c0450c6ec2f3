# H1093. A job under `nohup` hung at `sudo` after a broken SSH connection

**State:** fixed

**Found by:** a separate test of the fix of W918.

**Reproduction:** stuck/ssh-break-hangs-a-nohup-job-with-sudo

## How it showed

`sudo dump | gzip` and `$(sudo dump)` never finished in a script that ran under `nohup`.

## Cause

The server held the pipes of every process that did not ignore `SIGHUP`. `sudo` catches it and goes on, so its true end never reached its reader.

## Fix

No descendant of a process that ignores the signal is signalled, so its pipes need no holding. Nor is a process that catches it and writes to one that ignores it,
as in `nohup sudo dump | nohup gzip`. Letting go of a pipe whose writer had outlived the signal was rejected: a handler that is slow to exit would pass a break off as the end.

## Test

`crates/server/cli/tests/e2e/linux/ssh_endings.sh`

## Cost

In `sudo cat | nohup job`, the first half now waits for input as long as the job does.
