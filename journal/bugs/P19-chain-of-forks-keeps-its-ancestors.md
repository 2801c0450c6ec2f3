# P19. A chain of forks keeps the memory of every deleted ancestor

**State:** open

**Found by:** a tester of the core, on `6a99c521`.

## How it showed

A machine was forked and deleted, and its fork rewrote the same 8 MiB of memory, 20 times over. After 300 s the bucket held 170 MiB for
the one machine that was left. That breaks `no-leaks` and `erased`. Nothing is lost, and no answer is wrong.

## Cause

A share is kept whole while a fork reads any of it, and a fork keeps its own pin for as long as it or any of its shares reads anything of an ancestor.
So one inherited chunk holds every snapshot of the chain.

## Fix

None has been tried. A pin could list the packs that its fork still refers to, or a fork could copy what is left once it uses under half of a dead parent's share.
Either changes what the collector may delete, so the model comes first.

## Test

`testing/blackbox/known-bugs/P19-chain-of-forks-keeps-its-ancestors.py` is expected to fail.
