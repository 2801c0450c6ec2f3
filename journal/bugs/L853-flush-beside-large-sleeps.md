# L853. On a narrow link, a periodic flush can lose its memory beside several large sleeps

**State:** open

**Harm:** low

**Found by:** the work on L624.

## How it shows

On a link of 2 MiB/s beside several large sleeps, a periodic flush can save a root disk without its memory, so that a crash boots the machine. That takes over 8 MiB of
changed memory, or over 384 KiB while steps of 8 MiB are in flight ([L3080](L3080-tiny-flush-waits-for-slow-steps.md)). Letting larger saves pass the sleeps broke `flush-minute`.

## What holds

Nothing that was confirmed is lost. No client was told that this memory was saved, `linux-crash` allows the boot, and the sleeps that take the link are other machines' only copies.
The machine answers throughout, and its root disk is flushed in time: `a_machine_that_changes_much_memory_beside_large_sleeps_answers_on_and_is_flushed_in_time`.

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

The save needs 6 s of its 10. So it was then begun earlier, whenever the link was narrow or memory was queueing for it. It was also let pass the sleeps with up to 16 MiB in flight, in place of one step.
Each cell has for how many seconds the machine had no saved memory, and the second at which the last sleep landed.

| change | 8 MiB, 8 | 12 MiB, 1 | 12 MiB, 4 | 16 MiB, 4 |
| --- | --- | --- | --- | --- |
| None. | 145, 173 | 15, 88 | 114, 162 | 118, 161 |
| It begins when the disk's oldest write is 10 s old, and not 20. | 131, 176 | 0, 111 | 118, 164 | 133, 176 |
| It begins as soon as the last has landed. | 137, 170 | 0, 126 | 127, 180 | 125, 174 |
| The same, and saves of up to 32 MiB alternate with the sleeps. | 49, 199 | 0, 126 | 112, 196 | 104, 190 |
| It has 16 MiB in flight. | 0, 197 | 0, 93 | 74, 182 | 101, 193 |
| It has 16 MiB in flight, and begins at 10 s. | 36, 199 | 0, 142 | 23, 205 | 75, 208 |

None was kept, and none passes the test, which is the third column. What the save gains the sleeps lose, and a crash before a sleep has landed costs that machine its memory instead.
The last two also break `flush-minute`, since nothing can pass so large an entry. With each, `every_write_is_flushed_in_a_minute_under_a_random_mix_of_saves_that_fills_the_link` found a write that was 55 s old.

## Known issue

On a link of 2 MiB/s that is full of large sleeps, a running machine that changes over 8 MiB of memory between flushes can have its root disk saved without that memory. A crash then boots it.
`known_bug_a_machine_that_changes_much_memory_beside_large_sleeps_always_has_saved_memory` shows it.
