# H35. A save whose entry kept failing was not answered for over a minute

**State:** fixed

**Found by:** a reviewer of the changed tests.

**Attacked:** yes

## How it showed

The bucket took a suspend's side packs, and failed every write of its log entry. Another machine on the host kept flushing. On real processes the suspend got its 502
after 69 s without progress, and `answer-in-time` allows 10 s. With no neighbour it took 9 s. Nothing was lost, and no answer was wrong.

This is probably why three suspends had no answer in 30 s in [a test that could fail by chance](../reviews.md#tests-that-could-fail-by-chance). Those runs were not traced.

## Cause

While a large commit waits its turn for the link, its neighbours' packs count as its progress, for up to 60 s. Only the failure of one of its own side packs ended that.
The entry is sent again inside the fence, which told nobody. Nor was a machine's commit told when it was waiting for a volume whose writes failed.

## Fix

A log's writer now reports an entry that has failed twice, and its commit then no longer counts as waiting its turn. Neither does a machine's commit while the volume that it
waits for is failing. One failure is let pass, since it may be chance, or a timeout that was too short for a narrow link. An entry that lands after all is still progress.

## Tests

In the simulator, `a_save_whose_entry_keeps_failing_is_refused_in_time_beside_a_neighbours_uploads` fails without the fix, and
`a_large_save_whose_volume_keeps_failing_is_refused_in_time_beside_a_neighbours_uploads` has no answer in 30 s without the part for volumes. That part was shown only there.

On real processes, 16 MiB were suspended beside a neighbour that flushed 5 MiB every 2 s. The table has the time from the last progress to the answer, in one run of each case.

| The bucket | Before | Now |
| --- | --- | --- |
| fails the entry | 69 s | 9 s |
| never answers the entry | 69 s | 33 s |

To see that slow saves still get through, six machines with 16 MiB each were suspended at once. The table counts the suspends that got 200.

| The link | Before | Now |
| --- | --- | --- |
| 4 or 6 MiB/s, and every entry fails once | 12 of 12 | 12 of 12 |
| 4 MiB/s | 41 of 54 | 37 of 54 |
| 2 MiB/s | 2 of 6 | 4 of 12 |
| 2 MiB/s, and every entry fails once | 0 of 6 | 0 of 12 |

The second row does not differ because of the fix: in the eight runs of each build that logged it, no entry was sent twice. The others got 502. By reading, they waited for over 9 s behind
their neighbours' entries, which hold up to 8 MiB and do not count as a neighbour's packs. The promise allows that answer, and it is unchanged.

## Cost

A save whose entry has failed twice gets 502 if it then waits over 9 s for the link, where it might have got 200. The commit itself goes on.
A delete or a restore gives up on a volume whose entry keeps failing a minute after its last pack, as it does on a host with no other uploads. By reading, neighbours could put that off by another minute.

## The cause was removed

A write that the bucket never answered still counted as waiting its turn until it had timed out, and the 502 came after 34 s. Waiting for a turn is now a fact that the scheduler knows
([the decision](../decisions/uploads.md)). A save that has its turn moves only by its own uploads, unless packs are queueing for a full link, where a lost one cannot be told from a slow one until it times out.

`a_save_whose_packs_vanish_is_refused_in_time_beside_a_neighbours_uploads` failed before.
