# H11. `roost exec` ignored signals while its output was blocked

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

`roost exec m -- yes`, with nobody reading, outlived two SIGINTs and two SIGTERMs.

## Cause

The one thread that heard signals also wrote the output.

## Fix

A thread of its own writes the output. A second signal is heard even while the first is being sent. After the first, `exec`
also leaves once its output has not moved for 5 s, since the command's end comes only after that output.

## Tests

`linux::interruptions::signals_end_an_exec_whose_output_is_blocked`

## Cost

One Ctrl-C ends an `exec` whose reader has paused, even if the command ignores it.
