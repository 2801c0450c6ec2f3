# L853. On a narrow link, a periodic flush can lose its memory beside several large sleeps

**State:** open

**Found by:** the work on L624.

## Known issue

On a link of 2 MiB/s beside several large sleeps, a periodic flush can save a root disk without its memory, so that a crash boots the machine. That takes over 8 MiB of
changed memory, or over 1 MiB before the link is seen to be full. Letting larger saves pass the sleeps broke `flush-minute`. `known_bug_a_machine_that_changes_much_memory_has_none_saved_beside_large_sleeps` shows it.

## Why it stays

A root disk waits 10 s for its memory, and then has to go alone. In the test, 12 MiB of memory need 6 s of the whole link, which four sleeps share.
The attempt in [L624](L624-neighbours-save-costs-a-flush-its-memory.md) let saves of any size pass the sleeps, and a root disk's flush then took 55 s. A fix is not impossible: a scheduler that
ordered every step by its deadline has not been tried.
