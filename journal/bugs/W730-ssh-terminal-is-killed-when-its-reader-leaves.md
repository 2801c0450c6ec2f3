# W730. A terminal's job was killed when its reader left

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/ssh-terminal-is-killed-when-its-reader-leaves

## How it showed

`ssh -tt vole job | grep -q started` hung the job up, and exited with 255.

## Cause

The fix of W423 closed the terminal as soon as the reader had gone.

## Fix

Unread output is dropped, and the terminal is hung up only after 256 KiB of it.

## Test

`wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error`

## Cost

A slow, endless command on a terminal runs on for long, as it does with OpenSSH's server.
