# H735. An abandoned forward hung its server

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** stuck/abandoned-ssh-forward-hangs-its-server

## How it showed

After a client gave up a download through `ssh -L`, the guest's server stayed blocked in its write.

## Cause

russh wakes no writer of a closed channel, and only sessions were told of a close.

## Fix

Every channel's task is told, and a forward then closes its socket.

## Test

`wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error`

## Cost

None.
