# H29. A save that had moved data was answered over 10 s after it last did

**State:** fixed

**Found by:** the simulator, in seed 13963622104296 on `f9b1cd6e`, and in seeds 76788045861252 and 1266861372550 on `7ef4810f`.

**Attacked:** yes

## How it showed

On a slow and flaky bucket, two reboots waited behind an upload and then behind a delete. They got 502 after 11 s and 12.3 s without progress. In the other seeds, a suspend
whose machine was deleted was answered after 17.6 s, and a fork whose parent's host was leaving after 16.9 s. The oracle counts those against `answer-in-time`.
Nothing was lost, and no answer was wrong.

## Cause

1. When the caller's host was told that a save was moving, it gave the call 9 s more from then, however long ago the save had last moved. If the owner gave no further
   answer, because it had died or the machine was gone, the client could wait for 18 s after the last progress.
2. A large commit that was given up, as for a delete, counted as progress when it ended. This was found by reading.
3. The owner counts from when the bucket acknowledges a pack, and the oracle counted only from when the pack landed. In the first seed those were 1.8 s apart.

## Fix

1. From format 5 on, the owner says how long ago the data last moved, and the caller's host gives up 9.4 s after that. Progress between two attempts counts for the second.
2. A commit's end is progress only if its entry has landed.
3. **The oracle was changed, and not the system.** It now also counts the moment at which a pack's writer is first told that the pack has landed. That counts once, and only for
   a pack whose landing counted already. The limit is still 10 s.

The promise excuses a call that is moving data and making progress, and an upload is under way until it is acknowledged. A host cannot tell a pack that took 8 s to arrive from
one whose answer took 8 s to come back. To meet the old oracle it would have to count from when it sent the pack, and so fail saves that are moving steadily.

## What was tried

The owner gave up 7.5 s after its last progress. A tester found that saves then failed on a link that dropped from 4 to about 1 MiB/s, since a pack of 8 MiB takes 8 s there.
So that was undone.

The caller's host gave up 9 s after the last progress. An owner on another host then had only 8.4 s, because its deadline allows for the network and for clocks. A suspend
at 0.95 MiB/s failed in 4 of 4 runs, where it had succeeded. That is why the wait is 9.4 s.

## Tests

In the simulator, `a_save_that_stalls_and_then_loses_its_owner_is_refused_in_time` fails without the first fix, under the new oracle too.
`a_save_that_stalls_after_a_pack_whose_answer_was_slow_is_refused_in_time` passes because of the change to the oracle, and fails if the hosts wait 1.2 s longer.
`a_large_commit_that_is_given_up_is_no_progress` fails without the second fix.

Seeds 76788045861252 and 1266861372550 now pass. Seed 13963622104296 had stopped failing before, as the code moved on.

With real processes, 56 MiB were suspended through another host than the owner, on a link that dropped from 4 MiB/s. The table has one run of each case, or more that agreed.

| After the drop | Before | Now |
| --- | --- | --- |
| 1.0, 0.95 or 0.92 MiB/s | 200 | 200 |
| 0.9 MiB/s | 502 | 502 |
| The link stalls, and the owner and the bucket are frozen | 502, 10.7 s after the last pack | 502, 9.4 s after it |

## Cost

The fleet's format rises to 5, and a fleet that is held below that still has the first cause. A save through another host fails if two packs are over about 8.75 s apart.
It used to get through gaps of 8.4 to 9 s or not, by chance. A save whose machine moves to another host has only what is left of its time, and not a fresh 9 s.
