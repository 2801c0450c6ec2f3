# One scheduler for uploads

[The manual](../../docs/internals/uploads.md) has the design. This is how it came about.

## The problem

Four bugs stayed open after many fixes each: [L26](../bugs/L26-busy-volumes-starve-flushes.md), [L45](../bugs/L45-root-disk-waits-behind-a-checkpoint.md),
[H35](../bugs/H35-failing-entry-counts-as-waiting.md) and [P45](../bugs/P45-move-refuses-while-memory-uploads.md). Whether a sleep was uploaded, and how urgently, was decided in eleven
places. Six scripts showed the bugs on real processes, and then in the simulator. They had three causes:

- A job took its position in the log before it had the link, so a disk waited behind memory that was itself waiting.
- A disk could not be uploaded without being committed, which voids saved memory. So nothing was uploaded early, and the link was never measured.
- A link of which nothing was known counted as infinite.

## What each part mends by itself

| Part | Without it |
| --- | --- |
| Turns before positions | Forty sleeps of 6 MiB on 2 MiB/s: about half of the machines lose a write that is 62 s old. |
| A budget of what has landed, and staged disks | 80 MiB are answered at once on 1 MiB/s, and lost. |
| A disk passes a capture | A write behind a checkpoint of a sleep of 200 MiB is lost. |
| Progress as a fact | A save whose packs vanish gets its 502 after 34 s, and not 9 s. |
| Copying ahead | A SIGTERM with 200 MiB on 8 MiB/s refuses 86 of 134 requests, and not none. |

These are the old build's results, by which part addresses each. The parts were not taken out one at a time.

## Options

Those marked *by reasoning* were not built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where is the room for the lease kept? | In the bucket's limiter, as before, below the turns. | One window of what landed in 0.4 s, for both. *By reasoning:* a turn is cut in pages before they are compressed. If the window counts pages, text at 100 to 1 opens it for the noise that follows, which is [L57](../bugs/L57-compressible-pages-pass-the-link-test.md). If it counts bytes, memory at 3 to 1 never fills it, and a step of two calls to a real bucket hardly fits in it, so it shrinks to its floor. Imports and images need the limiter too. |
| One queue with shares, or one for each class? | One for each, sized by what that class lands. | *By reasoning:* a step sized for the whole link takes nine times as long in a class that gets a ninth, and holds its position for all of that. |
| Do volumes take turns? | No. | A volume's commit cannot be cut, so one of 64 MiB would hold the window for half a minute on 2 MiB/s. Nothing has to pass it anyway. |
| How is a staged disk stored? | As a list of packs, `Machine::held`, which also holds a passed capture's disk. | A manifest in the snapshot, and a list of manifests beside it. Nobody but the owner ever reads either, and the owner has them in memory. |
| How is it known that a disk has changed? | Its manifest differs from the saved one. | A flag carried across steps. The last step of a staged disk changes no page, so a forgotten flag would resume memory with another disk. |
| What becomes of a sleep that a disk has passed? | It is uploaded all the same. | Stopping it needs a state of its own. Its pages are staged memory, which the next sleep would have had to upload. |
| Who goes first within a class? | The earliest of arrival plus 1 s for each MiB that is left. | Strictly the oldest keeps a small suspend behind a large checkpoint for minutes. Taking turns makes all land at the end. |
| When does a leaving host stop copying ahead? | After 30 s. | While the time left is twice what all unsaved memory needs. A host knows neither: no driver tells how much has changed without copying it, and the limit is its supervisor's. |

## Wrong guesses

- **That the budget could simply stay as it was during an outage.** Two tests of the ride-out failed at once: guests that wrote 4 MiB at a time stopped answering as soon as 8 MiB
  were held. So failures of uploads now lift it. Late renewals of the lease do not, since a narrow link makes those too, and would then be trusted with 256 MiB.
- **That only sleeps show a bucket to be behind.** A sleep that waited behind its disk's failing step was not counted, and one more guest than allowed went to sleep.
- **That a Linux guest could run on beside a long capture.** It stopped answering after 55 s, because that capture might land and be resumed. A capture now counts only once its last entry is sent,
  and one that is too old by then is saved without becoming resumable.
- **That a job and its errand could each wait for a turn.** A flush that was due held its class's only turn while its own errand asked for another, and on a link that volumes kept full it never landed.
  A test on real processes found that. The simulator's volumes wrote pages that compress, so its link was never full for long.
- **That counting what has landed shrinks a step by itself.** The step that has just landed is always within the last second, however long it took. On 2 MiB/s the steps crept up from 1 to 2.2 MiB. A slow pack now counts in proportion.

## On real processes

All six scripts held, in one run each of a development build. The suspend whose packs vanish got its 502 after 9.0 s, and the SIGTERM refused none of 224 requests.

## What it costs

- A save of over 8 MiB is several entries. So is a burst of writes to a root disk, which must also wait while the budget doubles.
- A host whose root disks together hold over 4 MiB stages the fullest, however wide its link is, unless it has just landed much more. That is more writes than one in 20 s for each disk.
- Beside volumes that fill the link, a checkpoint gets the share of sleeps, a ninth, where it had a part of the volumes'.
- A SIGTERM can take up to 30 s longer, for a guest that rewrites its memory. And staged memory is worth fetching ahead, for which a move waits up to 20 s: with 200 MiB on 8 MiB/s the exit took 45 s, and not 27 s.
