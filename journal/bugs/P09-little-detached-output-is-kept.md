# P9. Far less than 1 MiB of a detached command's output was kept

**State:** fixed

**Found by:** a tester of the clients, on `6a99c521`.

**Attacked:** yes

## How it showed

A detached job wrote 20,000 lines of 11 bytes. Attaching gave about 155,000 bytes, and said that the rest was no longer kept.

## Cause

Each write was a piece, and each piece was charged 64 bytes of the 1 MiB.

## Fix

Short writes to one channel share a piece, and only the output's own bytes count. The number of pieces has a bound of its own. Output
reaches that first only if it changes between stdout and stderr more often than every 16 bytes.

## Test

`a_whole_mib_is_kept_however_short_its_writes` failed without the fix.

## Cost

At worst the agent holds about 5 MiB for a command, where it held 1. A machine has the fix once its image has been made again.
