# W855. A Unix socket that SSH forwarded saw a break as the end of the data

**State:** fixed

**Found by:** the work on SSH's endings.

## How it showed

A program that read a forwarded Unix socket got the end of the data when the SSH connection broke.

## Cause

`SO_LINGER` means nothing to a Unix socket, and Linux has no call that resets one.

## Fix

Linux does give `ECONNRESET` if the other end is closed with data unread. So the server borrows the program's end with `pidfd_getfd`, sends itself a byte,
and closes (`crates/guest/agent/src/ssh/unix_reset.rs`). To leave the program's own last byte unread would not help one that only reads.

The close stays orderly if the program has shut its sending side or has yet to accept the connection, or if the server gets SIGKILL.

## Test

`crates/server/cli/tests/e2e/linux/ssh_endings.sh`, for both directions of forwarding.

## Cost

At a break the server looks through the guest's open sockets, once for each forwarded Unix socket.
