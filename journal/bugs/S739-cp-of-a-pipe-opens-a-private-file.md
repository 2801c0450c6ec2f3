# S739. `cp` of a pipe made a private file readable

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** security/cp-of-a-pipe-opens-a-private-file

## How it showed

`echo KEY | roost cp /dev/stdin vole:key` changed a mode of 600 to 644.

## Cause

The mode of the temporary file was sent.

## Fix

A file that is there keeps its mode. A new one gets the pipe's, less the umask.

## Test

`cp_copies_a_pipe`

## Cost

None.
