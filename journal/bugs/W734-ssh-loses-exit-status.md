# W734. SSH lost the status of a command

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/ssh-loses-exit-status

## How it showed

On a shared connection, 29 of 96 commands that succeeded gave 255.

## Cause

The end of the output went before the status, and the client closed the channel between the two.

## Fix

The status goes first.

## Test

`wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error`

## Cost

None.
