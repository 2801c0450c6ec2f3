# W128. Backspace in a machine's terminal erased one byte of a character

**State:** fixed

**Found by:** a separate check of `90e4309c`.

## How it showed

After "a", "é", Backspace and "b", the screen showed "ab", and `cat` had written half of the "é" too.

## Cause

Commands have a locale of UTF-8, but the agent did not set `IUTF8` on their terminals.

## Fix

It does.

## Tests

`linux::working::a_shell_gets_a_terminal_if_it_is_run_on_one` checks the terminal's modes.

## Cost

It needs a new image.
