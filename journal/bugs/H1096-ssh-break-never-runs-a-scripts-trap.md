# H1096. A script never ran its trap after a broken SSH connection

**State:** fixed

**Found by:** a separate test of the fix of W918.

**Reproduction:** stuck/ssh-break-never-runs-a-scripts-trap

## How it showed

A script with a trap for `SIGHUP` waited in `x=$(slow)` for ever, and kept its lock.

## Cause

The server held every pipe that a process which it hung up was writing.

## Fix

It holds only a pipe that is a process's standard input, and that lies downstream of the session's input (`carriers_of_input` in `crates/guest/agent/src/ssh/hang_up.rs`).

## Test

`crates/server/cli/tests/e2e/linux/ssh_endings.sh`

## Cost

In `dump </dev/null | nohup job`, the job sees an end if `dump` is hung up, as it would on a terminal.
