# H731. SSH hung when a slow reader left

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** stuck/ssh-hangs-when-a-slow-reader-leaves

## How it showed

`roost ssh vole cat large | less` never ended after `q`.

## Cause

The server looked for the reader's leaving only between two sends. OpenSSH's client never gives back the window of the output that it has
thrown away.

## Fix

The leaving cancels the send. Standard error shares the window, so it is dropped once it has then waited for two seconds.

## Test

`wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error`

## Cost

Errors that a command writes when no window is left are not shown.
