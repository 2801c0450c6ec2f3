# H28. A machine's own flushes overtook its saves and its move, with no bound

**State:** fixed

**Found by:** a tester of the core, on `821b80c3`.

**Attacked:** by reading

## How it showed

With no fault, a probe wrote its root disk faster than the bucket took it. A flush, a checkpoint and a suspend each had no answer in 60 s, and a
drain had not moved the machine after 70 s. The bucket took 2.4 GiB meanwhile, for a disk of 512 MiB. That broke `answer-in-time`.

## Cause

A save stays in the mailbox while 64 MiB of its machine's pages are queued. When a commit landed, the guest's next write made a tick due, and a tick
comes before messages. Its flush used up the room again. The waiting call counted those commits as its own progress.

## Fix

A tick that finds no commit under way first carries out one waiting save that has room, and then flushes if that is still needed. So neither can
keep the other waiting. A save that has no room because of other machines does not hold its own machine's flushes back.

## Test

`a_machines_own_flushes_overtake_neither_its_saves_nor_its_move`, in the simulator, failed without the fix.

## Cost

A periodic flush may wait for one save. The root disk is still flushed during that save's sync.
