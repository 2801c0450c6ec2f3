# L732. The close of a channel dropped its command's input

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** lost/ssh-close-drops-the-input

## How it showed

A client sent data, its end and a close. `cat > notes` wrote nothing, and succeeded.

## Cause

The close aborted the task that had the queued input.

## Fix

A channel's task outlives the channel and the connection, until it has delivered what had arrived (`ssh/channels.rs`).

## Test

`wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error`

## Cost

None.
