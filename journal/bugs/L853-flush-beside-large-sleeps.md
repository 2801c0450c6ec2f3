# L853. On a narrow link, a periodic flush can lose its memory beside several large sleeps

**State:** open

**Found by:** the work on L624.

## Known issue

On a link of 2 MiB/s beside several large sleeps, a periodic flush can save a root disk without its memory, so that a crash boots the machine. That takes over 8 MiB of
changed memory, or over 1 MiB before the link is seen to be full. Letting larger saves pass the sleeps broke `flush-minute`. `known_bug_a_machine_that_changes_much_memory_has_none_saved_beside_large_sleeps` shows it.

## Why it stays

A root disk waits 10 s for its memory, and then has to go alone. In the test, 12 MiB of memory need 6 s of the whole link, which four sleeps share.
The attempt in [L624](L624-neighbours-save-costs-a-flush-its-memory.md) let saves of any size pass the sleeps, and a root disk's flush then took 55 s.

Three schedulers by deadline were then built, and none was kept. A running guest's save is due when its root disk must go alone, or its memory expires. The table has the second at which
the machine first had no saved memory, in the simulator, for its changed MiB and the number of sleeps. 12 MiB with no sleep beside them are always saved.

| scheduler | 8 MiB, 8 | 12 MiB, 1 | 12 MiB, 8 | 16 MiB, 4 |
| --- | --- | --- | --- | --- |
| The earliest deadline has the next turn, in steps of 1 MiB. | 32 | 31 | 32 | 31 |
| No sleep gets a turn until that save has landed or is late. | 51 | 52 | 49 | 49 |
| The same, and no step is trusted with 8 MiB on an unknown link. | 31 | 52 | 32 | 32 |

Today's fails in all four too, between 31 and 46 s, and the test's own case failed with each. The first fails because a log has one step in flight, and asks for the next only when that has landed.
A sleep has taken the turn by then, so the save got 6 MiB through in its 10 s. Why the others fail was not traced. They would also let running guests keep a sleep from ever landing.
The save needs 6 s of its 10, and to begin it earlier, or allow it several steps in flight, is untried.
