# S736. A committed image had its machine's variables after a login

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** security/commit-keeps-variables-after-a-login

## How it showed

They could be read in `/proc` in any machine of the image.

## Cause

The spare SSH server was started with them. It had made its host key too, which forks then shared.

## Fix

The spare gets the variables with its connection, and makes its key after that. The agent of `4f9b157d` still starts its spare with
the variables, so a server that was started with any exits unless its connection comes within half a second.

## Test

`wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error`

## Cost

A login waits for its key to be made. A machine with that older agent has no spare.
